/** Reads a connector's label with the camera. */

import { useSignal } from "@preact/signals";
import { ScanLine } from "lucide-preact";
import type { VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { runWithCamera } from "../browser-features";
import { useAction } from "../components/action";
import { Notice, Screen } from "../components/layout";
import { ELEMENT, embedElement, translate } from "../languages";
import { parseRoute, replaceRoute } from "../router";

const SCAN_INTERVAL_MS = 150;
/** The payment screen connects meanwhile, so that it can use a Wi-Fi that is not the default route. */
const CAMERA_STOP_DELAY_MS = 3_000;

/** Yields the text of each QR code that the camera sees, while `video` is on the page. */
async function* scanCodes(video: HTMLVideoElement): AsyncGenerator<string> {
  const { default: decodeQrCode } = await import("jsqr");
  await video.play();
  const canvas = document.createElement("canvas");
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  while (video.isConnected) {
    [canvas.width, canvas.height] = [video.videoWidth, video.videoHeight];
    context.drawImage(video, 0, 0);
    const { data, width, height } = context.getImageData(0, 0, canvas.width, canvas.height);
    const code = decodeQrCode(data, width, height, { inversionAttempts: "dontInvert" });
    if (code) yield code.data;
    await new Promise((resolve) => setTimeout(resolve, SCAN_INTERVAL_MS));
  }
}

export function Scanner({ otherCodeText }: { otherCodeText: string }): VNode {
  const video = useRef<HTMLVideoElement>(null);
  const hasSeenOtherCode = useSignal(false);
  const scanLabel = async (stream: MediaStream): Promise<void> => {
    if (!video.current) return;
    video.current.srcObject = stream;
    for await (const text of scanCodes(video.current)) {
      const { path, parameters } = parseRoute(text.split("#")[1] ?? "");
      if (path === "/voucher") return replaceRoute(path, Object.fromEntries(parameters));
      if (path === "/charge") {
        replaceRoute(path, Object.fromEntries(parameters));
        return new Promise((resolve) => setTimeout(resolve, CAMERA_STOP_DELAY_MS));
      }
      hasSeenOtherCode.value = true;
    }
  };
  const scan = useAction(() => runWithCamera(scanLabel));
  useEffect(scan.start, []);
  return (
    scan.errorNotice ?? (
      <>
        <video ref={video} muted playsInline aria-label={translate("scan-camera")} />
        {hasSeenOtherCode.value && <Notice kind="info">{otherCodeText}</Notice>}
      </>
    )
  );
}

export function ConnectionSteps(): VNode {
  return (
    <ol class="card padded steps">
      <li>{translate("scan-plug-in")}</li>
      <li>{embedElement(translate("scan-wifi", { element: ELEMENT }), <strong>Cowbridge</strong>)}</li>
      <li>{translate("scan-local-network")}</li>
    </ol>
  );
}

export function ScanScreen(): VNode {
  const isScanning = useSignal(false);
  return (
    <Screen title={translate("common-charge")} backHref="#/">
      <ConnectionSteps />
      {isScanning.value ? (
        <Scanner otherCodeText={translate("scan-other-code")} />
      ) : (
        <button class="primary" onClick={() => (isScanning.value = true)}>
          <ScanLine /> {translate("scan-start")}
        </button>
      )}
      <a class="button" href="#/charge">
        {translate("scan-skip")}
      </a>
    </Screen>
  );
}
