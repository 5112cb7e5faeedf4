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
    return wallet.value!.hasUnansweredOrders ? "This holds if your credit has left." : "Your credit is on its way.";
  }
  const source = requiredSource === null ? "any charger" : getCharger(requiredSource).name;
  return [
    unconfirmedWh > 0 &&
      `${formatEnergy(unconfirmedWh)} can leave only once two of your chargers have confirmed your balance.`,
    `Charge or exchange updates at ${source} today to send it off.`,
    sendDeadline !== null && `After ${formatTime(sendDeadline)} it may be too late.`,
  ]
    .filter(Boolean)
    .join(" ");
}

function TopUpAdvice(): VNode {
  return (
    <>
      New credit is ready there as soon as the app has collected it.{" "}
      {hasUnsentTripNeeds.value &&
        "Open the app with internet before you pay, or within a day: the office does not know of this stop yet. "}
      <a href="#/top-up">Add credit</a>
    </>
  );
}

function OutlookNotice({ plan }: { plan: TripPlan }): VNode {
  const { outlook } = plan;
  switch (outlook.outlook) {
    case "funded":
      return <Notice kind="success">Your credit is ready there.</Notice>;
    case "expected":
      if (plan.unconfirmedWh > 0) {
        return (
          <Notice kind="info" title="Your balance must be confirmed first">
            {describeNextStep(plan)}
          </Notice>
        );
      }
      return outlook.arrival_time < Date.now() / 1000 ? (
        <Notice kind="info" title={`It was due on ${formatDay(outlook.arrival_time)}`}>
          No charger has confirmed its arrival yet. Exchange updates at one of your chargers to find out.
        </Notice>
      ) : (
        <Notice kind="info" title={`Expected there by ${formatDay(outlook.arrival_time)}`}>
          {describeNextStep(plan)}
        </Notice>
      );
    case "late":
      return (
        <Notice kind="warning" title="Your credit cannot be expected in time">
          {plan.readyWh + plan.inTransitWh < plan.amountWh
            ? `The missing ${formatEnergy(plan.amountWh - plan.readyWh - plan.inTransitWh)} could take until ${formatDay(outlook.arrival_time)}, so it stays where it is.`
            : `It is on its way, but could take until ${formatDay(outlook.arrival_time)}.`}{" "}
          <TopUpAdvice />
        </Notice>
      );
    case "at_office":
      return (
        <Notice kind="info" title={`${formatEnergy(plan.reserveWh)} is waiting at the office`}>
          Open the app with internet before you go. It then sends that credit there, and you can use it at once.
        </Notice>
      );
    case "blocked":
      return (
        <Notice kind="warning" title="No credit can be sent there">
          {wallet.value!.debts.some((debt) => debt.charger === plan.charger)
            ? "The advance that you took there must be repaid first."
            : "This charger takes no more of your credit. Plan a stop at another one."}
        </Notice>
      );
    case "unavailable":
      return (
        <Notice
          kind="warning"
          title={`This charger ${describeOutage(outlook.cause, outlook.start_time, outlook.end_time)}`}
        >
          No credit can be sent there for this stop now. Plan a stop at another one.
        </Notice>
      );
    case "contested":
      return (
        <Notice kind="warning" title="Another phone keeps moving this credit">
          It uses the same account. Cancel its stops and plan this one again, or <a href="#/top-up">add credit</a>.
        </Notice>
      );
    case "unfunded":
      return (
        <Notice kind="warning" title={`You need ${formatEnergy(outlook.shortfall_wh)} more`}>
          {sumCredit(wallet.value!.inTransit) >
            wallet.value!.plans.reduce((sum, other) => sum + other.inTransitWh, 0) &&
            "Credit that is on its way to other chargers counts once it has arrived. "}
          <TopUpAdvice />
        </Notice>
      );
  }
}

function CancellationNotice({ plan }: { plan: TripPlan }): VNode {
  const { charger, readyWh, inTransitWh } = plan;
  const { name } = getCharger(charger);
  return (
    <Notice kind="info" title={`Your stop at ${name} is cancelled`}>
      {readyWh > 0 && `${formatEnergy(readyWh)} is there, and stays yours. `}
      {inTransitWh > 0 && `${formatEnergy(inTransitWh)} has left already, and still arrives there. `}
      {readyWh + inTransitWh > 0 ? "To move it on, plan a stop where you need it." : "No credit had been sent for it."}
    </Notice>
  );
}

function PlanCard({ plan, onCancel }: { plan: TripPlan; onCancel: () => void }): VNode {
  const cancel = useAction(() => worker.cancelStop(plan.charger, plan.stopTime).then(onCancel).then(refreshSnapshot));
  const { name, valley } = getCharger(plan.charger);
  const progress = joinDetails(
    plan.readyWh > 0 && `${formatEnergy(plan.readyWh)} ready there`,
    plan.inTransitWh > 0 &&
      `${formatEnergy(plan.inTransitWh)} ${wallet.value!.hasUnansweredOrders ? "ordered" : "on its way"}`,
    plan.unsentWh > 0 && `${formatEnergy(plan.unsentWh)} to send`,
    plan.reserveWh > 0 && `${formatEnergy(plan.reserveWh)} comes from the office when you have internet`,
  );
  return (
    <section class="card padded">
      <h2>{name}</h2>
      <p>{joinDetails(valley, plan.stopTime !== null && formatDay(plan.stopTime), formatEnergy(plan.amountWh))}</p>
      <OutlookNotice plan={plan} />
      {plan.outlook.outlook !== "funded" && progress && <p class="hint">{progress}</p>}
      {cancel.errorNotice}
      <button onClick={cancel.start}>Cancel this stop</button>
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
    <Screen title="Trips">
      <UnansweredOrdersNotice />
      {cancelledPlan.value && <CancellationNotice plan={cancelledPlan.value} />}
      {plans.length === 0 && (
        <EmptyState Icon={Route} title="Going somewhere new?">
          {wallet.value!.reserveWh > 0
            ? "Plan a stop while you have internet, and your credit at the office is ready there at once."
            : "Tell the app about a week ahead, and it sends some of your credit to that charger."}
        </EmptyState>
      )}
      {plans.map((plan) => (
        <PlanCard key={`${plan.charger}-${plan.stopTime}`} plan={plan} onCancel={() => (cancelledPlan.value = plan)} />
      ))}
      <a class="button primary" href="#/plan">
        <Plus /> Plan a stop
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
    <Screen title={`Stop at ${charger.name}`} backHref="#/plan">
      <OutageNotices chargers={[charger.id]} />
      <form onSubmit={plan.start}>
        <AmountField label="How much will you need?" kwh={kwh} />
        <label class="card padded">
          When?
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
          <Notice kind="info">
            This replaces the {formatEnergy(replaced.amountWh)} that you have planned there on that day.
          </Notice>
        )}
        {plan.errorNotice}
        <button class="primary" disabled={plan.isRunning || !amountWh}>
          Plan this stop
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
    <Screen title="Where will you stop?" backHref="#/trips">
      <ChargerSearch renderRow={renderRow} />
    </Screen>
  );
}
