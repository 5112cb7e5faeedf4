/** Where the credit can be spent. */

import { signal } from "@preact/signals";
import { MapPinOff, Navigation, Route, Zap } from "lucide-preact";
import type { VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { ChargerSearch, CreditList, CreditRow, formatArrival, TransitList } from "../components/chargers";
import { EmptyState, Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { ChargerPrices } from "../components/prices";
import { RelayButton } from "../components/relay";
import { ReserveRow } from "../components/reserve";
import { formatEnergy, formatValue, joinDetails } from "../format";
import { buildHref, route } from "../router";
import { chargers, findCharger, strandedCredit, sumCredit, wallet } from "../state";
import type { Charger } from "../types";

const view = signal<"List" | "Map">("List");

function ChargerMap(): VNode {
  const container = useRef<HTMLDivElement>(null);
  useEffect(() => {
    const drawn = import("../components/map").then(({ drawMap }) => container.current && drawMap(container.current));
    return () => void drawn.then((removeMap) => removeMap?.());
  }, []);
  if (!chargers.value.some((charger) => charger.position && charger.isUsable)) {
    return (
      <EmptyState Icon={MapPinOff} title="No map">
        The cooperative has not published where its chargers stand.
      </EmptyState>
    );
  }
  return (
    <>
      <div class="map" ref={container} role="group" aria-label="Map of chargers. The list has the same chargers." />
      <p class="hint">Large green dots have your credit. Tap any dot for details.</p>
    </>
  );
}

function CreditOverview(): VNode {
  const { available, inTransit } = wallet.value!;
  const { replaceable, inDoubt } = strandedCredit.value;
  return (
    <>
      {available.length > 0 && (
        <>
          <h2>Ready to use</h2>
          <CreditList credits={available} />
        </>
      )}
      <TransitList transits={inTransit} />
      <ReserveRow />
      {replaceable.length > 0 && (
        <>
          <h2>Being replaced by the office</h2>
          <CreditList credits={replaceable} />
        </>
      )}
      {inDoubt.length > 0 && (
        <>
          <h2>In doubt</h2>
          <CreditList credits={inDoubt} />
          <p class="hint">
            The charger's records leave open whether this was spent, so it does not come back by itself. Ask the office
            to make it good. What it gives you is listed under <a href="#/top-up">Add credit</a>.
          </p>
          <OfficeContact />
        </>
      )}
    </>
  );
}

export function ChargersScreen(): VNode {
  const { available, inTransit, reserveWh, stranded } = wallet.value!;
  const renderRow = ({ id }: Charger): VNode => (
    <CreditRow key={id} credit={{ charger: id, amountWh: sumCredit(available, id) }} />
  );
  const hasCredit = available.length + inTransit.length + stranded.length + reserveWh > 0;
  return (
    <Screen title="Chargers">
      <div class="segments">
        {(["List", "Map"] as const).map((name) => (
          <button key={name} aria-pressed={view.value === name} onClick={() => (view.value = name)}>
            {name}
          </button>
        ))}
      </div>
      {view.value === "Map" ? (
        <ChargerMap />
      ) : (
        <ChargerSearch renderRow={renderRow}>{hasCredit && <CreditOverview />}</ChargerSearch>
      )}
    </Screen>
  );
}

export function ChargerScreen(): VNode {
  const charger = findCharger(route.value.parameters.get("charger"));
  if (!charger) return <ChargersScreen />;
  const { available, inTransit } = wallet.value!;
  const availableWh = sumCredit(available, charger.id);
  if (!charger.isUsable) {
    return (
      <Screen title={charger.name} backHref="#/chargers">
        <Notice kind="warning" title="This charger has been taken out of use">
          The office replaces the credit that you had here, unless it is in doubt. The app collects it by itself.
        </Notice>
      </Screen>
    );
  }
  return (
    <Screen title={charger.name} backHref="#/chargers">
      <section class="hero" aria-label="Credit here">
        <p>{joinDetails(charger.valley, "ready to use here")}</p>
        <p class="figure">{formatEnergy(availableWh)}</p>
        <p class="headline">{formatValue(availableWh)}</p>
      </section>
      <ChargerPrices key={charger.id} charger={charger.id} />
      {inTransit
        .filter((transit) => transit.charger === charger.id)
        .map((transit, index) => (
          <Notice key={index} kind="info">
            {formatEnergy(transit.amountWh)} more is {formatArrival(transit)}.
          </Notice>
        ))}
      <a class="button primary" href={buildHref("/charge", { charger: charger.name })}>
        <Zap /> Charge here
      </a>
      {!wallet.value!.isGuest && (
        <a class="button" href={buildHref("/plan", { charger: charger.name })}>
          <Route /> Plan a stop here
        </a>
      )}
      {charger.position && (
        <a class="button" href={`geo:${charger.position.map((degrees) => degrees.toFixed(5)).join(",")}`}>
          <Navigation /> Open in your map app
        </a>
      )}
      <RelayButton charger={charger.id} />
    </Screen>
  );
}
