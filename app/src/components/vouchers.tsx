/** What has become of the wallet's vouchers. */

import type { VNode } from "preact";
import { formatEnergy } from "../format";
import { translate } from "../languages";
import { buildHref } from "../router";
import { getCharger, wallet } from "../state";
import type { Voucher } from "../types";
import { removeVoucher } from "../vouchers";
import { useAction } from "./action";
import { Notice } from "./layout";

interface Explanation {
  kind: "info" | "success" | "warning" | "error";
  title: string;
  advice: string;
}

function explainVoucher({ state, charger, answer, amountWh }: Voucher): Explanation {
  const name = charger === null ? undefined : getCharger(charger).name;
  switch (state) {
    case "waiting":
      return {
        kind: "info",
        title: translate("vouchers-ready"),
        advice: name ? translate("vouchers-ready-named", { name }) : translate("vouchers-ready-unnamed"),
      };
    case "redeemed":
      return {
        kind: "success",
        title: translate("vouchers-redeemed"),
        advice: name
          ? translate("vouchers-redeemed-named", { energy: formatEnergy(amountWh), name })
          : translate("vouchers-redeemed-unnamed", { energy: formatEnergy(amountWh) }),
      };
    case "already_used":
      return { kind: "error", title: translate("vouchers-used"), advice: translate("vouchers-ask-seller") };
    case "blocked":
      return { kind: "error", title: translate("vouchers-blocked"), advice: translate("vouchers-ask-seller") };
    case "refused":
      return {
        kind: "warning",
        title: translate("vouchers-refused"),
        advice: translate("vouchers-refused-hint"),
      };
    case "unknown":
      return {
        kind: "warning",
        title: translate("vouchers-unknown", { name: getCharger(answer![0]).name }),
        advice: charger === null ? translate("vouchers-unknown-scan") : translate("vouchers-unknown-retry"),
      };
  }
}

export function VoucherNotice({ voucher, hasActions }: { voucher: Voucher; hasActions?: boolean }): VNode {
  const { kind, title, advice } = explainVoucher(voucher);
  const remove = useAction(() => removeVoucher(voucher.code));
  // A charger that has been replaced passes its vouchers on to its successor.
  const charger = voucher.charger === null ? undefined : getCharger(voucher.charger);
  return (
    <Notice kind={kind} title={title}>
      {advice} {translate("vouchers-code", { code: voucher.code })}
      {hasActions && voucher.isPending && (
        <a class="button" href={buildHref("/charge", charger?.isUsable ? { charger: charger.name } : {})}>
          {translate("vouchers-redeem")}
        </a>
      )}
      {hasActions && voucher.state !== "redeemed" && (
        <button onClick={remove.start}>{translate("vouchers-remove")}</button>
      )}
      {remove.errorNotice}
    </Notice>
  );
}

export function PendingVoucherNotices(): VNode {
  const pending = wallet.value!.vouchers.filter((voucher) => voucher.isPending);
  return (
    <>
      {pending.map((voucher) => (
        <VoucherNotice key={voucher.code} voucher={voucher} hasActions />
      ))}
    </>
  );
}

/** Shows the answers of `charger` for the vouchers with `codes`. */
export function VoucherAnswers({ charger, codes }: { charger: number; codes: string[] }): VNode {
  const answered = wallet.value!.vouchers.filter(({ code, answer }) => codes.includes(code) && answer?.[0] === charger);
  return (
    <>
      {answered.map((voucher) => (
        <VoucherNotice key={voucher.code} voucher={voucher} />
      ))}
    </>
  );
}
