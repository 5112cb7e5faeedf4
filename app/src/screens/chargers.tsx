/** Where the credit can be spent. */

import { signal } from "@preact/signals";
import { MapPinOff, Navigation, Route, Zap } from "lucide-preact";
import type { VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { ChargerSearch, CreditList, CreditRow, TransitList } from "../components/chargers";
import { EmptyState, Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { ChargerPrices } from "../components/prices";
import { RelayButton } from "../components/relay";
import { ReserveRow } from "../components/reserve";
import { formatDay, formatEnergy, formatValue, joinDetails } from "../format";
import { ELEMENT, embedElement, translate } from "../languages";
import { buildHref, route } from "../router";
import { currentTime } from "../sessions";
import { chargers, findCharger, strandedCredit, sumCredit, wallet } from "../state";
import type { Charger, Transit } from "../types";

const view = signal<"list" | "map">("list");

function ChargerMap(): VNode {
  const container = useRef<HTMLDivElement>(null);
  useEffect(() => {
    const drawn = import("../components/map").then(({ drawMap }) => container.current && drawMap(container.current));
    return () => void drawn.then((removeMap) => removeMap?.());
  }, []);
  if (!chargers.value.some((charger) => charger.position && charger.isUsable)) {
    return (
      <EmptyState Icon={MapPinOff} title={translate("chargers-no-map")}>
        {translate("chargers-no-map-hint")}
      </EmptyState>
    );
  }
  return (
    <>
      <div class="map" ref={container} role="group" aria-label={translate("chargers-map-label")} />
      <p class="hint">{translate("chargers-map-hint")}</p>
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
          <h2>{translate("chargers-ready")}</h2>
          <CreditList credits={available} />
        </>
      )}
      <TransitList transits={inTransit} />
      <ReserveRow />
      {replaceable.length > 0 && (
        <>
          <h2>{translate("chargers-being-replaced")}</h2>
          <CreditList credits={replaceable} />
        </>
      )}
      {inDoubt.length > 0 && (
        <>
          <h2>{translate("chargers-in-doubt")}</h2>
          <CreditList credits={inDoubt} />
          <p class="hint">
            {embedElement(
              translate("chargers-in-doubt-hint", { element: ELEMENT }),
              <a href="#/top-up">{translate("common-add-credit")}</a>,
            )}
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
    <Screen title={translate("common-chargers")}>
      <div class="segments">
        {(["list", "map"] as const).map((name) => (
          <button key={name} aria-pressed={view.value === name} onClick={() => (view.value = name)}>
            {name === "list" ? translate("chargers-list") : translate("chargers-map")}
          </button>
        ))}
      </div>
      {view.value === "map" ? (
        <ChargerMap />
      ) : (
        <ChargerSearch renderRow={renderRow}>{hasCredit && <CreditOverview />}</ChargerSearch>
      )}
    </Screen>
  );
}

function describeTransit({ amountWh, arrivalTime }: Transit): string {
  const [energy, date] = [formatEnergy(amountWh), formatDay(arrivalTime)];
  return arrivalTime > currentTime.value
    ? translate("chargers-more-expected", { energy, date })
    : translate("chargers-more-overdue", { energy, date });
}

export function ChargerScreen(): VNode {
  const charger = findCharger(route.value.parameters.get("charger"));
  if (!charger) return <ChargersScreen />;
  const { available, inTransit } = wallet.value!;
  const availableWh = sumCredit(available, charger.id);
  if (!charger.isUsable) {
    return (
      <Screen title={charger.name} backHref="#/chargers">
        <Notice kind="warning" title={translate("chargers-retired")}>
          {translate("chargers-retired-hint")}
        </Notice>
      </Screen>
    );
  }
  return (
    <Screen title={charger.name} backHref="#/chargers">
      <section class="hero" aria-label={translate("chargers-credit-here")}>
        <p>{joinDetails(charger.valley, translate("chargers-ready-here"))}</p>
        <p class="figure">{formatEnergy(availableWh)}</p>
        <p class="headline">{formatValue(availableWh)}</p>
      </section>
      <ChargerPrices key={charger.id} charger={charger.id} />
      {inTransit
        .filter((transit) => transit.charger === charger.id)
        .map((transit, index) => (
          <Notice key={index} kind="info">
            {describeTransit(transit)}
          </Notice>
        ))}
      <a class="button primary" href={buildHref("/charge", { charger: charger.name })}>
        <Zap /> {translate("chargers-charge-here")}
      </a>
      {!wallet.value!.isGuest && (
        <a class="button" href={buildHref("/plan", { charger: charger.name })}>
          <Route /> {translate("chargers-plan-here")}
        </a>
      )}
      {charger.position && (
        <a class="button" href={`geo:${charger.position.map((degrees) => degrees.toFixed(5)).join(",")}`}>
          <Navigation /> {translate("chargers-open-map")}
        </a>
      )}
      <RelayButton charger={charger.id} />
    </Screen>
  );
}
