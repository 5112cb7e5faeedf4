/** Takes a voucher's code from its link, the camera or the keyboard. */

import { useSignal } from "@preact/signals";
import { ScanLine } from "lucide-preact";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { Notice, Screen } from "../components/layout";
import { VoucherNotice } from "../components/vouchers";
import { isIosBrowserTab } from "../installation";
import { buildHref, replaceRoute, route } from "../router";
import { wallet } from "../state";
import { addVoucher } from "../vouchers";
import { Scanner } from "./scan";

export function VoucherScreen(): VNode {
  const { parameters } = route.value;
  const code = useSignal(parameters.get("code") ?? "");
  const isScanning = useSignal(false);
  const add = useAction(async () => {
    const page = code.value === parameters.get("code") ? parameters.get("page") : null;
    await addVoucher(page ? `/${buildHref("/voucher", { code: code.value, page })}` : code.value);
    code.value = "";
    replaceRoute("/voucher");
  });
  const isEnrolled = wallet.value?.isEnrolled;
  return (
    <Screen title="Vouchers" backHref={isEnrolled ? "#/" : "#/join"}>
      {!isEnrolled && (
        <Notice kind="info" title="You need no membership">
          This first step needs internet. The credit is then kept on this phone, for the charger that the voucher names.{" "}
          <a href="#/join">Members join first.</a>
        </Notice>
      )}
      {!isEnrolled && isIosBrowserTab && (
        <Notice kind="warning" title="First add this app to your home screen">
          Tap Share, then Add to Home Screen. Open it from there, and scan the voucher from inside it.
        </Notice>
      )}
      <form onSubmit={add.start}>
        <div class="card padded">
          <label for="voucher-code">Voucher code</label>
          <input
            id="voucher-code"
            class="code"
            required
            autocomplete="off"
            autocapitalize="characters"
            spellcheck={false}
            placeholder="XXXX-XXXX-XXXX-XXXX-XXXX"
            value={code}
            onInput={(event) => (code.value = event.currentTarget.value)}
          />
        </div>
        {add.errorNotice}
        <button class="primary" disabled={add.isRunning}>
          {add.isRunning ? "Adding…" : isEnrolled ? "Add voucher" : "Continue as a guest"}
        </button>
      </form>
      {isScanning.value ? (
        <Scanner otherCodeText="That is another code. Scan the one on your voucher." />
      ) : (
        <button onClick={() => (isScanning.value = true)}>
          <ScanLine /> Scan a voucher
        </button>
      )}
      {[...(wallet.value?.vouchers ?? [])].reverse().map((voucher) => (
        <VoucherNotice key={voucher.code} voucher={voucher} hasActions />
      ))}
    </Screen>
  );
}
