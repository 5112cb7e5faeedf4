import type { VNode } from "preact";
import { translate } from "../languages";

/** What only the driver can do if the phone is on the charger's Wi-Fi but does not use it. */
export function ConnectionHelp({ onCameraRetry }: { onCameraRetry: () => void }): VNode {
  return (
    <>
      <p>{translate("connection-help-network")}</p>
      <p>{translate("connection-help-camera")}</p>
      <button type="button" onClick={onCameraRetry}>
        {translate("connection-help-retry")}
      </button>
    </>
  );
}
