/** What has become of the wallet's vouchers. */

import type { VNode } from "preact";
import { formatEnergy } from "../format";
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
  const name = charger === null ? "the charger that it names" : getCharger(charger).name;
  switch (state) {
    case "waiting":
      return { kind: "info", title: "Your voucher is ready", advice: `Redeem it at ${name}. That needs no internet.` };
    case "redeemed":
      return {
        kind: "success",
        title: "Voucher redeemed",
        advice: `It has added ${formatEnergy(amountWh)} at ${name}.`,
      };
    case "already_used":
      return { kind: "error", title: "This voucher has been used by someone else", advice: "Ask where you bought it." };
    case "blocked":
      return { kind: "error", title: "The office has blocked this voucher", advice: "Ask where you bought it." };
    case "refused":
      return {
        kind: "warning",
        title: "The charger cannot take your voucher now",
        advice: "It is out of service, or does not accept this phone. Your voucher is still valid.",
      };
    case "unknown":
      return {
        kind: "warning",
        title: `${getCharger(answer![0]).name} does not know this voucher`,
        advice:
          charger === null
            ? "Check which charger it names. If it is this one, scan the voucher's QR code instead of typing."
            : "Exchange updates there, and try again. Your voucher is still valid.",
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
      {advice} Code {voucher.code}
      {hasActions && voucher.isPending && (
        <a class="button" href={buildHref("/charge", charger?.isUsable ? { charger: charger.name } : {})}>
          Redeem at the charger
        </a>
      )}
      {hasActions && voucher.state !== "redeemed" && <button onClick={remove.start}>Remove from this phone</button>}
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
