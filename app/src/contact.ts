/** Runs contacts one at a time, moving bytes between a link and the wallet. */

import { signal } from "@preact/signals";
import { holdWakeLock } from "./browser-features";
import { AppError, hasCode } from "./errors";
import type { Link } from "./link";
import { chargers, fatalError, loadCache, refreshSnapshot, refreshState, worker } from "./state";
import type { Bytes, ContactRequest, Outcome } from "./types";

export const WINDOW_BYTES = 2_000_000;
/** The charger ends a contact after 30 s. The rest is for what is still in flight then. */
const CONTACT_TIMEOUT_MS = 35_000;

export interface Contact {
  openLink: (signal: AbortSignal) => Link | Promise<Link>;
  request: ContactRequest;
  /** Until the peer's first byte. */
  answerTimeoutMs: number;
  /** Called when the result of the sale is stored and on screen. A receipt is also reported a round trip earlier. */
  onSaleDone?: (outcome: Outcome) => void;
  /** Called with the bytes exchanged so far. Without it, the contact ends after the sale. */
  onGossipProgress?: (byteCount: number) => void;
}

export const isContactRunning = signal(false);
let latest: { controller: AbortController; result: Promise<unknown> } | undefined;

async function exchangeBytes(contact: Contact, controller: AbortController): Promise<Outcome> {
  const startTimer = (error: AppError, timeoutMs: number): number => {
    const timer = window.setTimeout(() => controller.abort(error), timeoutMs);
    controller.signal.addEventListener("abort", () => clearTimeout(timer));
    return timer;
  };
  controller.signal.throwIfAborted();
  if (contact.onGossipProgress) holdWakeLock(controller.signal);
  const [link, greeting] = await Promise.all([
    contact.openLink(controller.signal),
    worker.beginContact(contact.request),
  ]);
  const answerTimer = startTimer(new AppError("ChargerUnreachable"), contact.answerTimeoutMs);
  startTimer(new AppError("ConnectionLost"), CONTACT_TIMEOUT_MS);
  let byteCount = 0;
  const answerBytes = async (input: Bytes): Promise<Outcome> => {
    clearTimeout(answerTimer);
    const { output, outcome } = await worker.receiveBytes(input);
    byteCount += input.length + output.length;
    link.send(output);
    if (output.length > 0 && !outcome.isSaleDone) link.sendLossProbes();
    return outcome;
  };
  link.send(greeting);
  link.sendLossProbes();
  let outcome;
  let isReceiptShown = false;
  do {
    outcome = await answerBytes(await link.receive());
    if (outcome.isSaleDone || (outcome.receiptSequence !== null && !isReceiptShown)) {
      isReceiptShown = true;
      // A new charger has just introduced itself.
      const { charger } = outcome;
      await (chargers.value.some(({ id }) => id === charger) ? refreshSnapshot() : refreshState());
      contact.onSaleDone?.(outcome);
    }
  } while (!outcome.isSaleDone);
  if (!contact.onGossipProgress) return outcome;
  contact.onGossipProgress(byteCount);
  outcome = await answerBytes(new Uint8Array());
  while (!outcome.isSynced) {
    outcome = await answerBytes(await link.receive());
    contact.onGossipProgress(byteCount);
  }
  return outcome;
}

/** Calls `begin` once the relay cache is loaded and no contact is running, so that it interrupts no payment. */
export async function runWhenIdle<T>(begin: () => Promise<T>): Promise<T> {
  await loadCache();
  while (isContactRunning.value) await latest?.result.catch(() => undefined);
  return begin();
}

/** Runs `contact`, after ending the one that is running. A cut contact keeps all that it has received. */
export function runContact(contact: Contact): Promise<Outcome> {
  const [previous, controller] = [latest, new AbortController()];
  previous?.controller.abort(new AppError("ConnectionLost"));
  isContactRunning.value = true;
  const runAfterPrevious = async (): Promise<Outcome> => {
    await previous?.result.catch(() => undefined);
    try {
      return await exchangeBytes(contact, controller);
    } catch (error) {
      if (hasCode(error, "OpenElsewhere") || hasCode(error, "StorageCleared")) fatalError.value = error;
      throw error;
    } finally {
      controller.abort();
      if (latest?.controller === controller) isContactRunning.value = false;
      await worker.endContact().finally(contact.onGossipProgress ? refreshState : refreshSnapshot);
    }
  };
  const result = runAfterPrevious();
  latest = { controller, result };
  return result;
}
