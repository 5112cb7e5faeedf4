/** Routes live in the URL's fragment, so an invitation code never reaches a server log. */

import { signal } from "@preact/signals";

type Parameters = Record<string, string | number>;

export function parseRoute(fragment: string): { path: string; parameters: URLSearchParams } {
  const [path, query] = fragment.replace(/^#/, "").split("?");
  return { path: path || "/", parameters: new URLSearchParams(query) };
}

export const route = signal(parseRoute(location.hash));
addEventListener("hashchange", () => (route.value = parseRoute(location.hash)));

export function buildHref(path: string, parameters: Parameters = {}): string {
  const query = new URLSearchParams(Object.entries(parameters).map(([name, value]) => [name, String(value)]));
  return `#${path}${query.toString() && `?${query}`}`;
}

/** Leaves the current screen out of the history, so that going back cannot repeat its action. */
export function replaceRoute(path: string, parameters?: Parameters): void {
  history.replaceState(null, "", buildHref(path, parameters));
  route.value = parseRoute(location.hash);
}
