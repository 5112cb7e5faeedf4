/** Planned stops, for which the wallet sends credit ahead. */

import { useSignal } from "@preact/signals";
import { Plus, Route } from "lucide-preact";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { AmountField, parseAmountWh } from "../components/amount";
import { ChargerSearch } from "../components/chargers";
import { EmptyState, LinkRow, Notice, Screen } from "../components/layout";
import { formatDay, formatEnergy, joinDetails } from "../format";
import { buildHref, replaceRoute, route } from "../router";
import { findCharger, getCharger, refreshSnapshot, sumCredit, wallet, worker } from "../state";
import type { Charger, Plan } from "../types";

const DEFAULT_LEAD_DAYS = 7;

function OutlookNotice({ plan: { outlook, charger } }: { plan: Plan }): VNode {
  switch (outlook.outlook) {
    case "funded":
      return <Notice kind="success">Your credit is ready there.</Notice>;
    case "expected":
      return (
        <Notice kind="info" title={`Expected there by ${formatDay(outlook.arrival_time)}`}>
          {sumCredit(wallet.value?.inTransit, charger) > 0
            ? "Your credit is on its way."
            : "Charge or exchange updates at any charger today to send it off."}
        </Notice>
      );
    case "late":
      return (
        <Notice kind="warning" title="Your credit cannot get there in time">
          It would arrive by {formatDay(outlook.arrival_time)}, so it stays where it is. New credit is ready there as
          soon as the app has collected it. <a href="#/top-up">Add credit</a>
        </Notice>
      );
    case "unfunded":
      return (
        <Notice kind="warning" title={`You need ${formatEnergy(outlook.shortfall_wh)} more`}>
          New credit is ready there as soon as the app has collected it. <a href="#/top-up">Add credit</a>
        </Notice>
      );
  }
}

function PlanCard({ plan }: { plan: Plan }): VNode {
  const cancel = useAction(() => worker.cancelPlan(plan.charger).then(refreshSnapshot));
  const { name, valley } = getCharger(plan.charger);
  return (
    <section class="card padded">
      <h2>{name}</h2>
      <p>{joinDetails(valley, plan.stopTime !== null && formatDay(plan.stopTime), formatEnergy(plan.amountWh))}</p>
      <OutlookNotice plan={plan} />
      {cancel.errorNotice}
      <button onClick={cancel.start}>Cancel this stop</button>
    </section>
  );
}

export function TripsScreen(): VNode {
  const { plans } = wallet.value!;
  return (
    <Screen title="Trips">
      {plans.length === 0 && (
        <EmptyState Icon={Route} title="Going somewhere new?">
          Tell the app about a week ahead, and it sends some of your credit to that charger.
        </EmptyState>
      )}
      {plans.map((plan) => (
        <PlanCard key={plan.charger} plan={plan} />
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
  const plan = useAction(async () => {
    await worker.planStop(charger.id, parseAmountWh(kwh.value), new Date(`${date.value}T12:00`).getTime() / 1000);
    await refreshSnapshot();
    replaceRoute("/trips");
  });
  return (
    <Screen title={`Stop at ${charger.name}`} backHref="#/plan">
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
        {plan.errorNotice}
        <button class="primary" disabled={plan.isRunning}>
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
