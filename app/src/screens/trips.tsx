/** Planned stops, for which the wallet sends credit ahead. */

import { useSignal } from "@preact/signals";
import { Plus, Route } from "lucide-preact";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { useAction } from "../components/action";
import { AmountField } from "../components/amount";
import { ChargerSearch } from "../components/chargers";
import { EmptyState, LinkRow, Notice, Screen } from "../components/layout";
import { UnansweredOrdersNotice } from "../components/notices";
import { describeOutage, OutageNotices } from "../components/outages";
import { formatDay, formatEnergy, formatTime, joinDetails } from "../format";
import { ELEMENT, embedElement, translate } from "../languages";
import { hasUnsentTripNeeds, sendReserveInBackground, sendTripNeedsInBackground } from "../office";
import { buildHref, replaceRoute, route } from "../router";
import { findCharger, getCharger, refreshSnapshot, sumCredit, wallet, worker } from "../state";
import { parseAmountWh } from "../typed-numbers";
import type { Charger, TripPlan } from "../types";

const DEFAULT_LEAD_DAYS = 8;
/** The wallet allows for arriving an hour early, so a purchase at any time of the planned day ends the stop. */
const STOP_TIME_OF_DAY = "01:00";
/** An outlook changes with the time alone. */
const REFRESH_INTERVAL_MS = 10_000;

function describeNextStep({ unsentWh, unconfirmedWh, requiredSource, sendDeadline }: TripPlan): string {
  if (unsentWh + unconfirmedWh === 0) {
    return wallet.value!.hasUnansweredOrders ? translate("trips-if-sent") : translate("trips-in-transit");
  }
  const source = requiredSource === null ? undefined : getCharger(requiredSource).name;
  return [
    unconfirmedWh > 0 && translate("trips-unconfirmed", { energy: formatEnergy(unconfirmedWh) }),
    source ? translate("trips-send-at", { source }) : translate("trips-send-anywhere"),
    sendDeadline !== null && translate("trips-deadline", { time: formatTime(sendDeadline) }),
  ]
    .filter(Boolean)
    .join(" ");
}

function TopUpAdvice(): VNode {
  return (
    <>
      {translate("trips-top-up")} {hasUnsentTripNeeds.value && `${translate("trips-office-unaware")} `}
      <a href="#/top-up">{translate("common-add-credit")}</a>
    </>
  );
}

function OutlookNotice({ plan }: { plan: TripPlan }): VNode {
  const { outlook } = plan;
  switch (outlook.outlook) {
    case "funded":
      return <Notice kind="success">{translate("trips-funded")}</Notice>;
    case "expected":
      if (plan.unconfirmedWh > 0) {
        return (
          <Notice kind="info" title={translate("trips-confirm-first")}>
            {describeNextStep(plan)}
          </Notice>
        );
      }
      return outlook.arrival_time < Date.now() / 1000 ? (
        <Notice kind="info" title={translate("trips-overdue", { date: formatDay(outlook.arrival_time) })}>
          {translate("trips-overdue-hint")}
        </Notice>
      ) : (
        <Notice kind="info" title={translate("trips-expected", { date: formatDay(outlook.arrival_time) })}>
          {describeNextStep(plan)}
        </Notice>
      );
    case "late":
      return (
        <Notice kind="warning" title={translate("trips-late")}>
          {plan.readyWh + plan.inTransitWh < plan.amountWh
            ? translate("trips-late-unsent", {
                energy: formatEnergy(plan.amountWh - plan.readyWh - plan.inTransitWh),
                date: formatDay(outlook.arrival_time),
              })
            : translate("trips-late-sent", { date: formatDay(outlook.arrival_time) })}{" "}
          <TopUpAdvice />
        </Notice>
      );
    case "at_office":
      return (
        <Notice kind="info" title={translate("trips-at-office", { energy: formatEnergy(plan.reserveWh) })}>
          {translate("trips-at-office-hint")}
        </Notice>
      );
    case "blocked":
      return (
        <Notice kind="warning" title={translate("trips-blocked")}>
          {wallet.value!.debts.some((debt) => debt.charger === plan.charger)
            ? translate("trips-blocked-debt")
            : translate("trips-blocked-full")}
        </Notice>
      );
    case "unavailable":
      return (
        <Notice kind="warning" title={describeOutage(outlook.cause, outlook.start_time, outlook.end_time)}>
          {translate("trips-unavailable")}
        </Notice>
      );
    case "contested":
      return (
        <Notice kind="warning" title={translate("trips-contested")}>
          {embedElement(
            translate("trips-contested-hint", { element: ELEMENT }),
            <a href="#/top-up">{translate("trips-contested-link")}</a>,
          )}
        </Notice>
      );
    case "unfunded":
      return (
        <Notice kind="warning" title={translate("trips-unfunded", { energy: formatEnergy(outlook.shortfall_wh) })}>
          {sumCredit(wallet.value!.inTransit) >
            wallet.value!.plans.reduce((sum, other) => sum + other.inTransitWh, 0) &&
            `${translate("trips-unfunded-hint")} `}
          <TopUpAdvice />
        </Notice>
      );
  }
}

function CancellationNotice({ plan }: { plan: TripPlan }): VNode {
  const { charger, readyWh, inTransitWh } = plan;
  const { name } = getCharger(charger);
  return (
    <Notice kind="info" title={translate("trips-cancelled", { name })}>
      {readyWh > 0 && `${translate("trips-cancelled-ready", { energy: formatEnergy(readyWh) })} `}
      {inTransitWh > 0 && `${translate("trips-cancelled-sent", { energy: formatEnergy(inTransitWh) })} `}
      {readyWh + inTransitWh > 0 ? translate("trips-cancelled-move") : translate("trips-cancelled-unsent")}
    </Notice>
  );
}

function PlanCard({ plan, onCancel }: { plan: TripPlan; onCancel: () => void }): VNode {
  const cancel = useAction(() => worker.cancelStop(plan.charger, plan.stopTime).then(onCancel).then(refreshSnapshot));
  const { name, valley } = getCharger(plan.charger);
  const progress = joinDetails(
    plan.readyWh > 0 && translate("trips-ready", { energy: formatEnergy(plan.readyWh) }),
    plan.inTransitWh > 0 &&
      (wallet.value!.hasUnansweredOrders
        ? translate("trips-ordered", { energy: formatEnergy(plan.inTransitWh) })
        : translate("common-in-transit", { energy: formatEnergy(plan.inTransitWh) })),
    plan.unsentWh > 0 && translate("trips-unsent", { energy: formatEnergy(plan.unsentWh) }),
    plan.reserveWh > 0 && translate("trips-from-office", { energy: formatEnergy(plan.reserveWh) }),
  );
  return (
    <section class="card padded">
      <h2>{name}</h2>
      <p>{joinDetails(valley, plan.stopTime !== null && formatDay(plan.stopTime), formatEnergy(plan.amountWh))}</p>
      <OutlookNotice plan={plan} />
      {plan.outlook.outlook !== "funded" && progress && <p class="hint">{progress}</p>}
      {cancel.errorNotice}
      <button onClick={cancel.start}>{translate("trips-cancel")}</button>
    </section>
  );
}

export function TripsScreen(): VNode {
  const plans = wallet.value!.plans.toSorted((left, right) => (left.stopTime ?? 0) - (right.stopTime ?? 0));
  const cancelledPlan = useSignal<TripPlan | undefined>(undefined);
  useEffect(() => {
    void refreshSnapshot();
    const timer = setInterval(() => void refreshSnapshot(), REFRESH_INTERVAL_MS);
    return () => clearInterval(timer);
  }, []);
  useEffect(sendReserveInBackground, [JSON.stringify(plans)]);
  useEffect(sendTripNeedsInBackground, [JSON.stringify(wallet.value!.tripNeeds)]);
  return (
    <Screen title={translate("common-trips")}>
      <UnansweredOrdersNotice />
      {cancelledPlan.value && <CancellationNotice plan={cancelledPlan.value} />}
      {plans.length === 0 && (
        <EmptyState Icon={Route} title={translate("trips-none")}>
          {wallet.value!.reserveWh > 0 ? translate("trips-none-reserve") : translate("trips-none-hint")}
        </EmptyState>
      )}
      {plans.map((plan) => (
        <PlanCard key={`${plan.charger}-${plan.stopTime}`} plan={plan} onCancel={() => (cancelledPlan.value = plan)} />
      ))}
      <a class="button primary" href="#/plan">
        <Plus /> {translate("trips-plan")}
      </a>
    </Screen>
  );
}

/** Returns the local date `dayCount` days from now, as the value of a date input. */
function formatDateValue(dayCount: number): string {
  const today = new Date();
  const date = new Date(Date.UTC(today.getFullYear(), today.getMonth(), today.getDate() + dayCount));
  return date.toISOString().slice(0, 10);
}

function PlanForm({ charger }: { charger: Charger }): VNode {
  const kwh = useSignal("40");
  const date = useSignal(formatDateValue(DEFAULT_LEAD_DAYS));
  const [amountWh, stopTime] = [
    parseAmountWh(kwh.value),
    new Date(`${date.value}T${STOP_TIME_OF_DAY}`).getTime() / 1000,
  ];
  const replaced = wallet.value!.plans.find((other) => other.charger === charger.id && other.stopTime === stopTime);
  const plan = useAction(async () => {
    if (!amountWh) return;
    await worker.planStop(charger.id, await worker.computeNeededCreditWh(charger.id, amountWh, stopTime), stopTime);
    await refreshSnapshot();
    replaceRoute("/trips");
  });
  return (
    <Screen title={translate("trips-stop-title", { name: charger.name })} backHref="#/plan">
      <OutageNotices chargers={[charger.id]} />
      <form onSubmit={plan.start}>
        <AmountField label={translate("trips-amount")} kwh={kwh} />
        <label class="card padded">
          {translate("trips-date")}
          <input
            type="date"
            required
            min={formatDateValue(0)}
            max={formatDateValue(wallet.value!.maxPlanDays - 1)}
            value={date}
            onInput={(event) => (date.value = event.currentTarget.value)}
          />
        </label>
        {replaced && !plan.isRunning && (
          <Notice kind="info">{translate("trips-replaces", { energy: formatEnergy(replaced.amountWh) })}</Notice>
        )}
        {plan.errorNotice}
        <button class="primary" disabled={plan.isRunning || !amountWh}>
          {translate("trips-confirm")}
        </button>
      </form>
    </Screen>
  );
}

export function PlanScreen(): VNode {
  const charger = findCharger(route.value.parameters.get("charger"));
  if (charger) return <PlanForm charger={charger} />;
  const renderRow = ({ id, name, valley }: Charger): VNode => (
    <LinkRow key={id} href={buildHref("/plan", { charger: name })} title={name} detail={valley} />
  );
  return (
    <Screen title={translate("trips-where")} backHref="#/trips">
      <ChargerSearch renderRow={renderRow} />
    </Screen>
  );
}
