/** Runs a contact with a charger: selects its address, reconnects, and finds the cause of a failure. */

import { closeFailedConnection, CONNECT_TIMEOUT_MS, hasConnection, openChargerLink, probeAddress } from "./connection";
import { type Contact, runContact } from "./contact";
import { hasCode, isStorageFault } from "./errors";
import { chargers, getCharger, profile, snapshot, wallet } from "./state";
import type { ContactRequest, Outcome } from "./types";

/** The address in `packaging/access-point`. */
const DEFAULT_CHARGER_ADDRESS = "10.74.20.1:7420";
/** A connection from an earlier contact may lead to a charger that has restarted or is out of range. */
const REUSED_ANSWER_TIMEOUT_MS = 1_500;

/** Returns the addresses at which `expectedCharger`, or else any charger, may be. The likeliest come first. */
function listAddresses(expectedCharger: number | undefined): string[] {
  const usualChargers = wallet.value?.usualChargers ?? [];
  const addresses = new Map(Object.entries(profile.value.cooperative?.chargerAddresses ?? {}));
  const getAddress = (charger: number): string => addresses.get(getCharger(charger).name) ?? DEFAULT_CHARGER_ADDRESS;
  if (expectedCharger !== undefined) return [getAddress(expectedCharger)];
  const candidates = [...usualChargers, ...chargers.value.map(({ id }) => id)];
  return [...new Set([...candidates.map(getAddress), ...addresses.values()])];
}

/** Returns whether some charger answers at the address of `charger`. */
export async function probeCharger(charger: number): Promise<boolean> {
  const addresses = listAddresses(charger);
  return hasConnection(addresses) || probeAddress(addresses[0]!);
}

export async function runChargerContact(
  request: ContactRequest,
  callbacks: Pick<Contact, "onSaleDone" | "onGossipProgress"> = {},
): Promise<Outcome> {
  const addresses = listAddresses(request.expectedCharger);
  const isReused = hasConnection(addresses);
  try {
    return await runContact({
      request,
      openLink: (abortSignal) => openChargerLink(addresses, abortSignal),
      answerTimeoutMs: isReused ? REUSED_ANSWER_TIMEOUT_MS : CONNECT_TIMEOUT_MS,
      ...callbacks,
    });
  } catch (error) {
    if (!hasCode(error, "ChargerUnreachable")) throw error;
    const cause = await closeFailedConnection();
    // Nothing is paid before the charger's first byte, so this retry is safe.
    if (isReused) return runChargerContact(request, callbacks);
    throw cause;
  }
}

/** Runs a contact that follows or stops a session. That needs no storage, so it also works on a full phone. */
export async function runStatusContact(request: Omit<ContactRequest, "purchase">): Promise<Outcome> {
  try {
    return await runChargerContact({ ...request, isVolatile: snapshot.value?.hasDeferredWrites });
  } catch (error) {
    if (!isStorageFault(error)) throw error;
    return runChargerContact({ ...request, isVolatile: true });
  }
}
