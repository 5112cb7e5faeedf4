/** What the driver does at a charger: pay, follow and stop a session, and carry updates. */

import { signal } from "@preact/signals";
import { probeCharger, runChargerContact, runStatusContact } from "./charger-contact";
import { isContactRunning, runWhenIdle } from "./contact";
import { AppError, hasCode } from "./errors";
import { hasUnansweredPayment, runningReceipts } from "./sessions";
import { fatalError, isCacheLoaded, profile, snapshot, updateProfile } from "./state";
import type { ContactRequest, Outcome, Receipt } from "./types";

const STATUS_INTERVAL_MS = 3_000;
const STATUS_RETRY_INTERVAL_MS = 15_000;

export const relayProgress = signal<{ state: "running" | "complete" | "interrupted"; byteCount: number }>();
/** Of the latest purchase. Its transfers are known a round trip after its receipt. */
export const purchaseOutcome = signal<Outcome>();

/** Resolves with the result of the sale. The exchange of updates goes on, and reports to `relayProgress`. */
export function visitCharger(request: ContactRequest): Promise<Outcome> {
  return new Promise((resolve, reject) => {
    let [isSaleDone, byteCount] = [false, 0];
    const onGossipProgress = (exchangedBytes: number): void => {
      byteCount = exchangedBytes;
      relayProgress.value = { state: "running", byteCount };
    };
    const onSaleDone = (outcome: Outcome): void => {
      isSaleDone = true;
      if (request.purchase) purchaseOutcome.value = outcome;
      onGossipProgress(0);
      resolve(outcome);
    };
    const runContacts = async (): Promise<Outcome> => {
      if (isCacheLoaded.value) return runChargerContact(request, { onSaleDone, onGossipProgress });
      // Loading the cache within the contact would use up the charger's 30 s.
      const { charger } = await runChargerContact(request, { onSaleDone });
      const gossipRequest = { expectedCharger: charger ?? undefined, omitsOrders: true };
      return runWhenIdle(() => runChargerContact(gossipRequest, { onGossipProgress }));
    };
    runContacts()
      .then(async () => {
        const carriedContactCount = (profile.value.carriedContactCount ?? 0) + 1;
        await updateProfile({ carriedContactCount, hasUpdatesForOffice: true });
        relayProgress.value = { state: "complete", byteCount };
      })
      .catch((error: Error) => {
        relayProgress.value = isSaleDone ? { state: "interrupted", byteCount } : undefined;
        reject(error);
      });
  });
}

/** Finds out which charger the phone is connected to, and how much credit it holds. No credit moves. */
export function queryCharger(expectedCharger?: number): Promise<Outcome> {
  return runStatusContact({ expectedCharger, requestsBalance: true });
}

export async function stopSession({ charger, sequence }: Receipt): Promise<void> {
  const { hasReport } = await runStatusContact({ expectedCharger: charger, stopSequence: sequence });
  if (!hasReport) throw new AppError("StopRefused");
}

async function pollCharger(charger: number): Promise<void> {
  const [request, runningCount] = [{ expectedCharger: charger, omitsOrders: true }, runningReceipts.value.length];
  await queryCharger(charger);
  // A session's close becomes final only if some phone takes it along.
  const isBusy = isContactRunning.value || relayProgress.value?.state === "running";
  const canCarry = !isBusy && !snapshot.value?.hasDeferredWrites;
  if (runningReceipts.value.length < runningCount && canCarry) await visitCharger(request);
}

/** Polls the chargers with running sessions in turn, since any of them may be the one in range. */
export function startSessionPolling(): void {
  const dueTimesMs = new Map<number, number>();
  const getDueTimeMs = (charger: number): number => dueTimesMs.get(charger) ?? 0;
  const unreachable = new Set<number>();
  const postponePoll = (charger: number): void =>
    void dueTimesMs.set(charger, performance.now() + STATUS_RETRY_INTERVAL_MS);
  const runProbe = async (charger: number): Promise<void> => {
    dueTimesMs.set(charger, Infinity);
    if (!(await probeCharger(charger).catch(() => false))) return postponePoll(charger);
    unreachable.delete(charger);
    dueTimesMs.delete(charger);
  };
  setInterval(() => {
    if (document.hidden || isContactRunning.value || fatalError.value) return;
    const [charger] = runningReceipts.value
      .map((receipt) => receipt.charger)
      // A report would settle an interrupted payment without the driver seeing the result.
      .filter((id) => getDueTimeMs(id) <= performance.now() && !hasUnansweredPayment(id))
      .sort((left, right) => getDueTimeMs(left) - getDueTimeMs(right));
    if (charger === undefined) return;
    if (unreachable.has(charger)) return void runProbe(charger);
    dueTimesMs.set(charger, performance.now());
    // A failure usually means that the driver is out of range. The screen then shows the time of the last reading.
    pollCharger(charger).catch((error: unknown) => {
      if (hasCode(error, "ConnectionLost")) return;
      unreachable.add(charger);
      postponePoll(charger);
    });
  }, STATUS_INTERVAL_MS);
}
