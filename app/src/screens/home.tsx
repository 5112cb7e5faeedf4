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
import { translate } from "../languages";
import { runningReceipts } from "../sessions";
import { formatReceiptKey, profile, strandedCredit, sumCredit, wallet } from "../state";
import { SessionRow } from "./session";

const SHOWN_CHARGER_COUNT = 3;

export function HomeScreen(): VNode {
  const { totalWh, available, inTransit, reserveWh, debts, reportTime, isGuest } = wallet.value!;
  const { replaceable, inDoubt } = strandedCredit.value;
  const updateTime = Math.max(reportTime ?? 0, profile.value.officeTime ?? 0);
  return (
    <Screen title={translate("common-your-credit")}>
      <section class="hero" aria-label={translate("common-balance")}>
        <p class="figure">{formatEnergy(totalWh)}</p>
        <p class="headline">{formatBalanceValue()}</p>
        <p>
          {joinDetails(
            inTransit.length > 0 && translate("common-in-transit", { energy: formatEnergy(sumCredit(inTransit)) }),
            reserveWh > 0 && translate("home-at-office", { energy: formatEnergy(reserveWh) }),
            replaceable.length > 0 &&
              translate("home-being-replaced", { energy: formatEnergy(sumCredit(replaceable)) }),
            inDoubt.length > 0 && translate("home-in-doubt", { energy: formatEnergy(sumCredit(inDoubt)) }),
            debts.length > 0 && translate("home-advance", { energy: formatEnergy(sumCredit(debts)) }),
            updateTime > 0 && translate("home-update-time", { time: formatTime(updateTime) }),
          )}
        </p>
        <div class="actions">
          <a class="button accent" href="#/scan">
            <Zap /> {translate("common-charge")}
          </a>
          <a class="button" href="#/top-up">
            <Plus /> {translate("common-add-credit")}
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
            <h2>{translate("home-ready")}</h2>
            {available.length > SHOWN_CHARGER_COUNT && (
              <a href="#/chargers">{translate("home-all-chargers", { count: available.length })}</a>
            )}
          </div>
          <CreditList credits={available.slice(0, SHOWN_CHARGER_COUNT)} />
        </>
      ) : (
        <EmptyState Icon={Wallet} title={translate("home-no-credit")}>
          {inTransit.length > 0
            ? translate("home-no-credit-in-transit")
            : reserveWh > 0
              ? translate("home-no-credit-reserve")
              : isGuest
                ? translate("home-no-credit-guest")
                : translate("home-no-credit-member")}
        </EmptyState>
      )}
      <TransitList transits={inTransit} />
      <ReserveRow />
      <MaintenanceNotices />
      <h2>{translate("home-passing")}</h2>
      <p class="hint">{translate("home-passing-hint")}</p>
      <RelayButton />
    </Screen>
  );
}
