/** A map of the chargers. It has no tiles, because the app works offline and loads nothing from other hosts. */

import * as leaflet from "leaflet";
import "leaflet/dist/leaflet.css";
import { formatEnergy } from "../format";
import { buildHref } from "../router";
import { chargers, sumCredit, wallet } from "../state";

const MAX_LABEL_COUNT = 5;

/** Draws the map into `container`, and returns the function that removes it. */
export function drawMap(container: HTMLElement): () => void {
  const map = leaflet.map(container, {
    renderer: leaflet.canvas({ tolerance: 12 }),
    attributionControl: false,
    zoomSnap: 0.25,
    maxZoom: 17,
  });
  const available = wallet.value?.available ?? [];
  const sites = chargers.value.flatMap(({ id, name, position, isUsable }) =>
    position && isUsable ? [{ id, name, position, amountWh: sumCredit(available, id) }] : [],
  );
  const funded = sites.filter((site) => site.amountWh > 0);
  const positions = (funded.length > 0 ? funded : sites).map((site) => site.position);
  map.fitBounds(leaflet.latLngBounds(positions), { padding: [80, 70], maxZoom: 12 });
  leaflet.control.scale({ imperial: false }).addTo(map);
  const labelled = new Set(available.slice(0, MAX_LABEL_COUNT).map((credit) => credit.charger));
  for (const { id, name, position, amountWh } of sites.sort((left, right) => left.amountWh - right.amountWh)) {
    const style = amountWh > 0 ? { radius: 9, fillColor: "#16a34a" } : { radius: 5, fillColor: "#7c8a80" };
    const text = amountWh > 0 ? `${name} · ${formatEnergy(amountWh)}` : name;
    // Leaflet would parse a string as HTML.
    const tooltip = Object.assign(document.createElement("span"), { textContent: text });
    leaflet
      .circleMarker(position, { ...style, color: "#fff", weight: 2, fillOpacity: 1 })
      .bindTooltip(tooltip, { permanent: labelled.has(id), direction: "top", offset: [0, -8], opacity: 1 })
      .on("click", () => location.assign(buildHref("/charger", { charger: name })))
      .addTo(map);
  }
  return () => map.remove();
}
