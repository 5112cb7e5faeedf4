/** The page's copy of what the worker has stored. Screens show nothing else of the wallet. */

import { batch, computed, signal } from "@preact/signals";
import { wrap } from "comlink";
import { formatReceiptKey, type SessionCost } from "./books";
import { AppError } from "./errors";
import { translate } from "./languages";
import type { Charger, Credit, Profile, Receipt, Snapshot } from "./types";
import type { BookedSession } from "./types/office";
import type { WalletWorker } from "./worker/main";

/** The books have whole minutes. Within this of their time, a receipt keeps the phone's, and so its order. */
const CLOCK_TOLERANCE_S = 120;

const thread = new Worker(new URL("./worker/main.ts", import.meta.url), { type: "module" });
export const worker = wrap<WalletWorker>(thread);

export const snapshot = signal<Snapshot>();
export const chargers = signal<Charger[]>([]);
/** Replaces every screen until the page is reloaded. */
export const fatalError = signal<unknown>();

export const profile = computed(() => snapshot.value?.profile ?? {});
export const wallet = computed(() => snapshot.value?.wallet ?? undefined);
const chargersById = computed(() => new Map(chargers.value.map((charger) => [charger.id, charger])));

/** It has no cost until the office has named its prices. */
export interface BookedReceipt extends Receipt, Partial<SessionCost> {
  /** The accounting period, once the office has booked the payment. */
  period?: number;
}

export { formatReceiptKey };

function readRate(session: BookedSession): Receipt["rate"] {
  const { tariffPriceMinorPerKwh: priceMinorPerKwh, basePriceMinorPerKwh: baseMinorPerKwh } = session;
  return priceMinorPerKwh && baseMinorPerKwh ? { priceMinorPerKwh, baseMinorPerKwh } : null;
}

/** Newest first, completed by what the office has booked, the sessions of earlier phones included. */
export const receipts = computed((): BookedReceipt[] => {
  const sessions = profile.value.account?.bookedSessions ?? [];
  const booked = new Map(sessions.map((session) => [formatReceiptKey(session), session]));
  const completeReceipt = (receipt: Receipt): BookedReceipt => {
    const session = receipt.status === "disputed" ? undefined : booked.get(formatReceiptKey(receipt));
    const cost = snapshot.value?.projection?.costs[formatReceiptKey(receipt)];
    if (!session) return { ...receipt, ...cost };
    const deliveredWh = session.deliveredWh ?? receipt.deliveredWh;
    const time = Math.abs(session.time - receipt.time) > CLOCK_TOLERANCE_S ? session.time : receipt.time;
    return { ...session, ...receipt, ...cost, time, deliveredWh, rate: readRate(session), status: "final" };
  };
  const stored = wallet.value?.receipts ?? [];
  const storedKeys = new Set(stored.map(formatReceiptKey));
  const returned = sessions
    // Release 0.2.0 stored booked sessions without `time` and `paidWh`.
    .filter((session) => session.time !== undefined && !storedKeys.has(formatReceiptKey(session)))
    .map((session): Receipt => ({
      ...session,
      connector: null,
      rate: null,
      advancedWh: 0,
      status: "final",
      encoded: "",
    }));
  return [...returned, ...stored]
    .map(completeReceipt)
    .sort((left, right) => left.time - right.time)
    .reverse();
});

/** Those of `receipts` that survive the end of the app. */
export const storedReceipts = computed(() =>
  receipts.value.filter((receipt) => !snapshot.value?.deferredReceiptKeys?.includes(formatReceiptKey(receipt))),
);

export function getCharger(id: number): Charger {
  return (
    chargersById.value.get(id) ?? {
      id,
      name: translate("state-unknown-charger", { id }),
      valley: "",
      position: null,
      isUsable: false,
    }
  );
}

export function findCharger(name: string | null): Charger | undefined {
  return chargers.value.find((charger) => charger.name === name);
}

export function sumCredit(credits: Credit[] | undefined, charger?: number): number {
  const counted = (credits ?? []).filter((credit) => charger === undefined || credit.charger === charger);
  return counted.reduce((sum, credit) => sum + credit.amountWh, 0);
}

/** The credit at chargers that are out of use, divided by the office's last assessment. */
export const strandedCredit = computed(() => {
  const [replaceable, inDoubt]: [Credit[], Credit[]] = [[], []];
  for (const { charger, amountWh } of wallet.value?.stranded ?? []) {
    const inDoubtWh = Math.min(amountWh, sumCredit(profile.value.account?.creditInDoubt, charger));
    if (inDoubtWh > 0) inDoubt.push({ charger, amountWh: inDoubtWh });
    if (inDoubtWh < amountWh) replaceable.push({ charger, amountWh: amountWh - inDoubtWh });
  }
  return { replaceable, inDoubt };
});

export async function refreshSnapshot(): Promise<void> {
  snapshot.value = await worker.getSnapshot();
}

/** Also reads the roster, which only gossip and the office can change. */
export async function refreshState(): Promise<void> {
  const [nextSnapshot, nextChargers] = await Promise.all([worker.getSnapshot(), worker.listChargers()]);
  batch(() => {
    snapshot.value = nextSnapshot;
    chargers.value = nextChargers;
  });
}

export async function updateProfile(changes: Profile): Promise<void> {
  await worker.updateProfile(changes);
  await refreshSnapshot();
}

export const isCacheLoaded = signal(false);
let cacheLoad: Promise<void> | undefined;

/** Loading a full relay cache takes a slow phone several seconds. */
export function loadCache(): Promise<void> {
  return (cacheLoad ??= worker.loadCache().finally(() => (isCacheLoaded.value = true)));
}

/** Opens the wallet, and tells the app's other windows to stop. Storage rejects their writes even if they do not. */
export async function openWallet(): Promise<void> {
  thread.onerror = (event) => (fatalError.value = new Error(event.message));
  const windows = new BroadcastChannel("cowbridge");
  windows.postMessage("opened");
  windows.onmessage = () => {
    thread.terminate();
    fatalError.value = new AppError("OpenElsewhere");
  };
  await refreshState();
}
