/** What the stored wallet knows about the driver's sessions, and as of when. */

import { computed, signal } from "@preact/signals";
import { formatTime } from "./format";
import { translate } from "./languages";
import { computeLimitWh } from "./rates";
import { formatReceiptKey, getCharger, profile, receipts, updateProfile, wallet } from "./state";
import type { KnownSession, Receipt, UnansweredPayment } from "./types";

/** A session without a known end is followed for this long after the phone last heard of it. */
const SESSION_TIMEOUT_S = 24 * 3600;
/** An older reading is shown with its time, and not as the present state. */
const MAX_READING_AGE_S = 15;
/** From the payment: the time to plug in, and the station's first sample. */
const FIRST_SAMPLE_TIMEOUT_S = 600;

/** Advances once a second. */
export const currentTime = signal(Date.now() / 1000);
setInterval(() => (currentTime.value = Date.now() / 1000), 1000);

export function findSession(receipt: Receipt): KnownSession | undefined {
  return wallet.value?.sessions.find(
    ({ charger, sequence }) => charger === receipt.charger && sequence === receipt.sequence,
  );
}

export function hasUnansweredPayment(charger: number): boolean {
  return wallet.value?.unansweredPayments.some((payment) => payment.charger === charger) ?? false;
}

/** Returns the session that `payment` has bought, if its charger or the office has reported that. */
export function findReceipt(payment: UnansweredPayment): Receipt | undefined {
  // After a restore, a later session may be one that the other phone has paid for.
  const isOlderThanRestore = payment.time > 0 && payment.time < (profile.value.recoveryTime ?? 0);
  const endTime = isOlderThanRestore ? payment.time + SESSION_TIMEOUT_S : Infinity;
  return receipts.value.findLast(
    ({ charger, sequence, time }) => charger === payment.charger && sequence >= payment.minSequence && time < endTime,
  );
}

const unclosedReceipts = computed(() =>
  receipts.value.filter(({ deliveredWh, status }) => deliveredWh === null && status !== "disputed"),
);

function computeAgeS(receipt: Receipt): number {
  return currentTime.value - (findSession(receipt)?.reading?.time ?? receipt.time);
}

/** The sessions that may be running, newest first. */
export const runningReceipts = computed(() =>
  unclosedReceipts.value.filter((receipt) => computeAgeS(receipt) < SESSION_TIMEOUT_S),
);

/** Returns whether the session of `receipt` began before the account came to this phone. */
function isInherited({ charger, sequence }: Receipt): boolean {
  // The stored receipt has this phone's time, and the office's books have the charger's.
  const stored = wallet.value?.receipts.findLast((other) => other.charger === charger && other.sequence === sequence);
  return !stored || stored.time < (profile.value.recoveryTime ?? 0);
}

/** This phone's recent payments whose receipt has never been on screen. */
export const unseenReceipts = computed(() =>
  receipts.value.filter(
    (receipt) =>
      findSession(receipt) &&
      !isInherited(receipt) &&
      !profile.value.seenSessions?.includes(formatReceiptKey(receipt)) &&
      computeAgeS(receipt) < SESSION_TIMEOUT_S,
  ),
);

export async function markReceiptSeen(key: string | null): Promise<void> {
  const seenKeys = profile.value.seenSessions ?? [];
  const keys = wallet.value?.sessions.map(formatReceiptKey) ?? [];
  if (key === null || !keys.includes(key) || seenKeys.includes(key)) return;
  await updateProfile({ seenSessions: keys.filter((other) => other === key || seenKeys.includes(other)) });
}

export function hasCurrentReading(receipt: Receipt): boolean {
  return Boolean(findSession(receipt)?.reading) && Math.abs(computeAgeS(receipt)) <= MAX_READING_AGE_S;
}

/** Returns whether the charger answers, but has no recent value from the station's meter. */
export function isMeterSilent(receipt: Receipt): boolean {
  const reading = findSession(receipt)?.reading;
  if (!reading || reading.powerW !== null || !hasCurrentReading(receipt)) return false;
  // The report that comes with the receipt precedes the station's first.
  if (reading.phase === "waiting_for_car") return reading.time - receipt.time > MAX_READING_AGE_S;
  // The power is computed from two samples, so there is none until the register has first risen.
  if (reading.deliveredWh === 0 && reading.time - receipt.time < FIRST_SAMPLE_TIMEOUT_S) return false;
  // A charger without a meter reports the whole payment.
  return reading.phase === "charging" && reading.deliveredWh < computeLimitWh(receipt);
}

/** Describes a session whose end the wallet has not learned. */
export function formatSessionState(receipt: Receipt): string {
  const { reading, isStopUnanswered } = findSession(receipt) ?? {};
  if (isStopUnanswered) return translate("sessions-stop-unconfirmed");
  if (!reading) return translate("sessions-paid", { time: formatTime(receipt.time) });
  if (isMeterSilent(receipt)) return translate("sessions-meter-silent");
  const [time, isCurrent] = [formatTime(reading.time), hasCurrentReading(receipt)];
  switch (reading.phase) {
    case "waiting_for_car":
      return isCurrent ? translate("sessions-waiting") : translate("sessions-last-waiting", { time });
    case "charging":
      return isCurrent ? translate("sessions-charging") : translate("sessions-last-charging", { time });
    case "stopping":
      return isCurrent ? translate("sessions-stopping") : translate("sessions-last-stopping", { time });
    case "ended":
      return isCurrent ? translate("sessions-ended") : translate("sessions-last-ended", { time });
  }
}

export function formatSessionTitle(receipt: Receipt): string {
  const { reading, isStopUnanswered } = findSession(receipt) ?? {};
  const isCharging =
    reading?.phase === "charging" && !isStopUnanswered && hasCurrentReading(receipt) && !isMeterSilent(receipt);
  const { name } = getCharger(receipt.charger);
  return isCharging ? translate("sessions-charging-title", { name }) : translate("sessions-title", { name });
}
