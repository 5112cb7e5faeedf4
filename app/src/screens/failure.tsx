import { AppWindow } from "lucide-preact";
import type { VNode } from "preact";
import { hasBrowserFeatures } from "../browser-features";
import { useAction } from "../components/action";
import { EmptyState, Notice, Screen } from "../components/layout";
import { describeError } from "../error-messages";
import { AppError, hasCode } from "../errors";
import { translate } from "../languages";
import { replaceRoute } from "../router";
import { worker } from "../state";

function restartApp(): void {
  replaceRoute("/");
  location.reload();
}

export function FailureScreen({ error }: { error: unknown }): VNode {
  const isOpenElsewhere = hasCode(error, "OpenElsewhere");
  const reset = useAction(async () => {
    if (confirm(translate("failure-confirm-reset"))) {
      await worker.deleteWallet().then(restartApp);
    }
  });
  return (
    <Screen title={isOpenElsewhere ? "Cowbridge" : translate("failure-title")}>
      {isOpenElsewhere ? (
        <EmptyState Icon={AppWindow} title={translate("failure-other-window")}>
          {translate("failure-other-window-hint")}
        </EmptyState>
      ) : (
        <>
          <Notice kind="error">
            {describeError(hasBrowserFeatures() ? error : new AppError("UnsupportedBrowser"))}
          </Notice>
          <p>{translate("failure-credit-safe")}</p>
        </>
      )}
      <button class="primary" onClick={restartApp}>
        {isOpenElsewhere ? translate("failure-use-here") : translate("common-retry")}
      </button>
      {hasCode(error, "WalletDamaged") && <button onClick={reset.start}>{translate("failure-reset")}</button>}
      {reset.errorNotice}
    </Screen>
  );
}
