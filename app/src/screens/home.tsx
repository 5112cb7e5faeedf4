import { Plus, Wallet, Zap } from "lucide-preact";
import type { VNode } from "preact";
import { CreditList, TransitList } from "../components/chargers";
import { EmptyState, Screen } from "../components/layout";
import { MaintenanceNotices, UrgentNotices } from "../components/notices";
import { RelayButton } from "../components/relay";
import { ReserveRow } from "../components/reserve";
import { RelocationNotices } from "../components/transfers";
import { PendingVoucherNotices } from "../components/vouchers";
import { formatBalanceValue, formatEnergy, formatTime, joinDetails } from "../format";
import { runningReceipts } from "../sessions";
import { formatReceiptKey, profile, strandedCredit, sumCredit, wallet } from "../state";
import { SessionRow } from "./session";

const SHOWN_CHARGER_COUNT = 3;

export function HomeScreen(): VNode {
  const { totalWh, available, inTransit, reserveWh, debts, reportTime, isGuest } = wallet.value!;
  const { replaceable, inDoubt } = strandedCredit.value;
  const updateTime = Math.max(reportTime ?? 0, profile.value.officeTime ?? 0);
  return (
    <Screen title="Your credit">
      <section class="hero" aria-label="Balance">
        <p class="figure">{formatEnergy(totalWh)}</p>
        <p class="headline">{formatBalanceValue()}</p>
        <p>
          {joinDetails(
            inTransit.length > 0 && `${formatEnergy(sumCredit(inTransit))} on its way`,
            reserveWh > 0 && `${formatEnergy(reserveWh)} at the office`,
            replaceable.length > 0 && `${formatEnergy(sumCredit(replaceable))} being replaced`,
            inDoubt.length > 0 && `${formatEnergy(sumCredit(inDoubt))} in doubt (see Chargers)`,
            debts.length > 0 && `an advance of ${formatEnergy(sumCredit(debts))} is deducted`,
            updateTime > 0 && `as of ${formatTime(updateTime)}`,
          )}
        </p>
        <div class="actions">
          <a class="button accent" href="#/scan">
            <Zap /> Charge
          </a>
          <a class="button" href="#/top-up">
            <Plus /> Add credit
          </a>
        </div>
      </section>
      <UrgentNotices />
      <PendingVoucherNotices />
      {runningReceipts.value.map((receipt) => (
        <SessionRow key={formatReceiptKey(receipt)} receipt={receipt} />
      ))}
      <RelocationNotices />
      {available.length > 0 ? (
        <>
          <div class="heading">
            <h2>Ready to use at</h2>
            {available.length > SHOWN_CHARGER_COUNT && <a href="#/chargers">All {available.length} chargers</a>}
          </div>
          <CreditList credits={available.slice(0, SHOWN_CHARGER_COUNT)} />
        </>
      ) : (
        <EmptyState Icon={Wallet} title="No credit ready to use">
          {inTransit.length > 0
            ? "Your credit is on its way. New credit can be used at once."
            : reserveWh > 0
              ? "Your credit is at the office. Plan a stop, or open the app with internet at a charger."
              : isGuest
                ? "Buy a voucher, and redeem it at its charger."
                : "Add credit by bank transfer. It appears here by itself."}
        </EmptyState>
      )}
      <TransitList transits={inTransit} />
      <ReserveRow />
      <MaintenanceNotices />
      <h2>Passing a charger?</h2>
      <p class="hint">Join its Wi-Fi and exchange updates. It is free, and gets payments confirmed sooner.</p>
      <RelayButton />
    </Screen>
  );
}
