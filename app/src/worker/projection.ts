/** Values the wallet's balance, and the sessions that the office has not booked yet. */

import type { Wallet } from "../../generated/cowbridge_phone_web";
import { formatReceiptKey, type Projection } from "../books";
import type { Account, BookedCredit, Projection as ModuleProjection, UnbookedSession, WalletSummary } from "../types";

export function projectBooks(account: Account, wallet: Wallet, summary: WalletSummary, time: number): Projection {
  const booked = new Map(account.bookedSessions.map((session) => [formatReceiptKey(session), session]));
  const sessions = summary.receipts.flatMap((receipt): (UnbookedSession & { key: string })[] => {
    const key = formatReceiptKey(receipt);
    const session = receipt.status === "disputed" ? undefined : booked.get(key);
    if (session && session.deliveredWh !== null) return [];
    const isExpected =
      session !== undefined ||
      receipt.status === "final" ||
      (receipt.status === "pending" && wallet.isUsable(receipt.charger));
    const energyWh = receipt.deliveredWh ?? receipt.paidWh;
    const [time, returnedWh] = [session?.time ?? receipt.time, receipt.paidWh - energyWh];
    return [{ key, time, energyWh, returnedWh, paidLots: session?.lots ?? null, isExpected }];
  });
  const meanRate = { startTime: 0, priceMinorPerKwh: Math.round(account.creditPriceMinorPerKwh), vatBasisPoints: null };
  const bookedCredit: BookedCredit = account.credit ?? { lots: [], overdraft: [], rates: [meanRate] };
  const voucherLots = summary.vouchers
    .filter(({ hash }) => hash !== null && !account.voucherHashes?.includes(hash))
    .map(({ amountWh, valueMinor }) => ({
      energy_wh: amountWh,
      value_minor: valueMinor,
      price_minor_per_kwh: Math.round((1000 * valueMinor) / amountWh),
      is_gift: false,
    }));
  const credit = { ...bookedCredit, lots: [...bookedCredit.lots, ...voucherLots] };
  const { costs, dependsOnOrder, ...rest } = wallet.projectSessions(credit, sessions, time) as ModuleProjection;
  // The books value sessions in the order of their start, so an unbooked one can take credit from a later, booked one.
  const precedesOtherPrice = sessions.some(
    ({ paidLots, time: startTime }, index) =>
      !paidLots &&
      account.bookedSessions.some(
        (later) => later.time >= startTime && later.priceMinorPerKwh !== costs[index]!.priceMinorPerKwh,
      ),
  );
  return {
    ...rest,
    costs: Object.fromEntries(sessions.map(({ key }, index) => [key, costs[index]!])),
    isEstimate: account.credit ? dependsOnOrder || precedesOtherPrice : !account.isCreditPriceUniform,
  };
}
