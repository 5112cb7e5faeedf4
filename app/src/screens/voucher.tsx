/** Takes a voucher's code from its link, the camera or the keyboard. */

import { useSignal } from "@preact/signals";
import { ScanLine } from "lucide-preact";
import type { VNode } from "preact";
import { LanguageSetting } from "../components/language";
import { useAction } from "../components/action";
import { CodeInput } from "../components/code-input";
import { Notice, Screen } from "../components/layout";
import { VoucherNotice } from "../components/vouchers";
import { isIosBrowserTab } from "../installation";
import { translate } from "../languages";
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
    <Screen title={translate("voucher-title")} backHref={isEnrolled ? "#/" : "#/join"}>
      {!isEnrolled && (
        <Notice kind="info" title={translate("voucher-guest")}>
          {translate("voucher-guest-hint")} <a href="#/join">{translate("voucher-members")}</a>
        </Notice>
      )}
      {!isEnrolled && isIosBrowserTab && (
        <Notice kind="warning" title={translate("common-install-first")}>
          {translate("voucher-install-hint")}
        </Notice>
      )}
      <form onSubmit={add.start}>
        <div class="card padded">
          <label for="voucher-code">{translate("voucher-code")}</label>
          <CodeInput id="voucher-code" code={code} groupCount={5} isRequired />
        </div>
        {add.errorNotice}
        <button class="primary" disabled={add.isRunning}>
          {add.isRunning
            ? translate("voucher-adding")
            : isEnrolled
              ? translate("voucher-add")
              : translate("voucher-continue")}
        </button>
      </form>
      {isScanning.value ? (
        <Scanner otherCodeText={translate("voucher-other-code")} />
      ) : (
        <button onClick={() => (isScanning.value = true)}>
          <ScanLine /> {translate("voucher-scan")}
        </button>
      )}
      {[...(wallet.value?.vouchers ?? [])].reverse().map((voucher) => (
        <VoucherNotice key={voucher.code} voucher={voucher} hasActions />
      ))}
      {!isEnrolled && <LanguageSetting />}
    </Screen>
  );
}
