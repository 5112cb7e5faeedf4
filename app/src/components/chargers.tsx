/** Lists of chargers, and the search for one. */

import { useSignal } from "@preact/signals";
import { SearchX } from "lucide-preact";
import type { ComponentChildren, VNode } from "preact";
import { formatDay, formatDistance, formatEnergy, formatValue, joinDetails } from "../format";
import { translate } from "../languages";
import { buildHref } from "../router";
import { currentTime } from "../sessions";
import { chargers, getCharger } from "../state";
import type { Charger, Credit, Transit } from "../types";
import { EmptyState, LinkRow } from "./layout";

const MAX_RESULT_COUNT = 30;

export function CreditRow({ credit, detail }: { credit: Credit; detail?: string }): VNode {
  const { name, valley } = getCharger(credit.charger);
  return (
    <LinkRow
      href={buildHref("/charger", { charger: name })}
      title={name}
      detail={joinDetails(valley, detail)}
      amount={credit.amountWh > 0 ? formatEnergy(credit.amountWh) : undefined}
      amountDetail={formatValue(credit.amountWh)}
    />
  );
}

/** With `origin`, each row has its distance from there. */
export function CreditList({ credits, origin }: { credits: Credit[]; origin?: Charger }): VNode {
  return (
    <ul class="card">
      {credits.map((credit) => (
        <CreditRow
          key={credit.charger}
          credit={credit}
          detail={origin && formatDistance(origin, getCharger(credit.charger))}
        />
      ))}
    </ul>
  );
}

function formatArrival({ arrivalTime }: Transit): string {
  const day = formatDay(arrivalTime);
  return arrivalTime > currentTime.value
    ? translate("chargers-expected", { day })
    : translate("chargers-overdue", { day });
}

export function TransitList({ transits }: { transits: Transit[] }): VNode | null {
  if (transits.length === 0) return null;
  return (
    <>
      <h2>{translate("chargers-in-transit")}</h2>
      <ul class="card">
        {transits.map((transit, index) => (
          <CreditRow key={index} credit={transit} detail={formatArrival(transit)} />
        ))}
      </ul>
    </>
  );
}

function normalizeText(text: string): string {
  return text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();
}

function searchChargers(query: string): Charger[] {
  const words = normalizeText(query).split(/\s+/);
  return chargers.value.filter(({ name, valley, isUsable }) => {
    const text = normalizeText(`${name} ${valley}`);
    return isUsable && words.every((word) => text.includes(word));
  });
}

interface SearchProps {
  renderRow: (charger: Charger) => VNode;
  /** Shown instead of all chargers while the query is empty. */
  children?: ComponentChildren;
}

function SearchResults({ query, renderRow }: SearchProps & { query: string }): VNode {
  const shownCount = useSignal(MAX_RESULT_COUNT);
  const results = searchChargers(query);
  if (results.length === 0) {
    return (
      <EmptyState Icon={SearchX} title={translate("chargers-none-found")}>
        {translate("chargers-search-hint")}
      </EmptyState>
    );
  }
  return (
    <>
      <ul class="card">{results.slice(0, shownCount.value).map(renderRow)}</ul>
      {results.length > shownCount.value && (
        <button onClick={() => (shownCount.value += MAX_RESULT_COUNT)}>
          {translate("chargers-show-more", { count: results.length })}
        </button>
      )}
    </>
  );
}

export function ChargerSearch({ renderRow, children }: SearchProps): VNode {
  const query = useSignal("");
  return (
    <>
      <input
        type="search"
        aria-label={translate("chargers-search")}
        placeholder={translate("chargers-search")}
        value={query}
        onInput={(event) => (query.value = event.currentTarget.value)}
      />
      {(!query.value && children) || <SearchResults query={query.value} renderRow={renderRow} />}
    </>
  );
}
