/** The regular sync with the office: collecting credit, and exchanging updates. */

import { computed, signal } from "@preact/signals";
import { isContactRunning, runContact } from "./contact";
import { Link } from "./link";
import {
  buildProfile,
  fetchAccount,
  fetchApi,
  fetchBytes,
  fetchChangedAccount,
  type Reply,
  findRevocation,
  lockAccount,
  REQUEST_TIMEOUT_MS,
} from "./member-api";
import { expireRecoveryCode, finishKeyChange } from "./membership";
import { fatalError, loadCache, profile, refreshState, updateProfile, wallet, worker } from "./state";
import type { Bytes, Cooperative } from "./types";

const SYNC_INTERVAL_MS = 60_000;
/** Without a stop in between, the app takes the office's updates at most this often. */
const RELAY_INTERVAL_S = 6 * 3_600;

const MAX_RESERVE_REQUEST_COUNT = 3;

const isMember = computed(() => wallet.value?.isEnrolled && !wallet.value.isGuest);

/** Credit that has arrived since the driver last dismissed the notice. */
export const arrivedWh = signal(0);

async function signRequest(collectedWh: number): Promise<Bytes> {
  return worker.signOfficeRequest(await fetchBytes("challenge"), collectedWh);
}

/** That of the last reply which has been stored. */
let revision: Reply["revision"];

/** Returns the energy that is still uncollected. */
async function requestAccount(collectedWh: number): Promise<number> {
  const request = await signRequest(collectedWh);
  const reply = await (revision ? fetchChangedAccount(request, revision) : fetchAccount(request));
  if (reply) {
    await worker.applyAnswer(reply.answer);
    await worker.updateProfile(buildProfile(reply));
    await refreshState();
    [revision, answeredPlan] = [reply.revision, undefined];
  } else {
    await updateProfile({ officeTime: Date.now() / 1000 });
  }
  return profile.value.account?.uncollectedWh ?? 0;
}

async function collectCredit(): Promise<void> {
  await expireRecoveryCode();
  await finishKeyChange();
  if (!isMember.value) return;
  try {
    const uncollectedWh = await requestAccount(0);
    await worker.recordOnlineContact();
    if (uncollectedWh > 0 && profile.value.usualChargers) {
      const remainingWh = await requestAccount(uncollectedWh);
      arrivedWh.value += Math.max(0, uncollectedWh - remainingWh);
    }
  } catch (error) {
    const revocation = findRevocation(error);
    if (revocation) {
      await updateProfile({ isRevoked: true, revocation });
      await updateProfile({ cooperative: (await (await fetchApi("cooperative")).json()) as Cooperative });
    }
    throw error;
  }
}

/** The last plan that the office has answered with no grant. The next change of the account makes it worth repeating. */
let answeredPlan: string | undefined;

/** Funds the planned stops and refills the usual chargers from the credit at the office. */
async function drawReserve(): Promise<void> {
  // An answer changes the plan, if only because the wallet lacked a grant.
  for (let count = 0; count < MAX_RESERVE_REQUEST_COUNT; count++) {
    const plan = await worker.describeReservePlan();
    if (plan === undefined || plan === answeredPlan) return;
    const response = await fetchApi("reserve", await worker.signReserveRequest(await fetchBytes("challenge")));
    if (response.status === 204) return void (answeredPlan = plan);
    await worker.applyAnswerFile(new Uint8Array(await response.arrayBuffer()));
    await refreshState();
  }
}

export function sendReserve(): Promise<void> {
  answeredPlan = undefined;
  return lockAccount(drawReserve);
}

export function sendReserveInBackground(): void {
  runInBackground(() => lockAccount(drawReserve));
}

/** Whether the office would divide a payment without knowing what the planned stops need. */
export const hasUnsentTripNeeds = computed(
  () => JSON.stringify(wallet.value?.tripNeeds ?? []) !== (profile.value.sentTripNeeds ?? "[]"),
);

/** Each start of the app repeats them, because a restored office may have lost them. */
let hasSentTripNeeds = false;

async function sendTripNeeds(): Promise<void> {
  const needs = wallet.value?.tripNeeds ?? [];
  if (!hasUnsentTripNeeds.value && (hasSentTripNeeds || needs.length === 0)) return;
  await fetchApi("trips", await worker.signTripNeeds(await fetchBytes("challenge"), needs));
  hasSentTripNeeds = true;
  await updateProfile({ sentTripNeeds: JSON.stringify(needs) });
}

/** The office learns the ledger only from phones, and passes it on to distant valleys sooner than any car. */
async function relayUpdates(): Promise<void> {
  const { hasUpdatesForOffice, isOfficeRelayDisabled, officeRelayTime = 0 } = profile.value;
  const isDownloadDue = Math.abs(Date.now() / 1000 - officeRelayTime) >= RELAY_INTERVAL_S;
  if (isOfficeRelayDisabled || !isMember.value || !(hasUpdatesForOffice || isDownloadDue)) return;
  await loadCache();
  const credentials = await signRequest(0);
  if (isContactRunning.value) return;
  await runContact({
    request: {},
    answerTimeoutMs: REQUEST_TIMEOUT_MS,
    onGossipProgress: () => undefined,
    openLink(abortSignal) {
      const socket = new WebSocket(`${location.origin.replace(/^http/, "ws")}/api/v1/contact`);
      socket.addEventListener("open", () => socket.send(credentials));
      return new Link(socket, abortSignal);
    },
  });
  await updateProfile({ hasUpdatesForOffice: false, officeRelayTime: Date.now() / 1000 });
}

let runningSync: Promise<void> | undefined;

/** Concurrent calls share one run. */
function runSync(): Promise<void> {
  runningSync ??= lockAccount(collectCredit)
    // The next poll repeats a request that fails, as during a hold of the office.
    .then(() => lockAccount(drawReserve).catch(() => undefined))
    // Other phones bring the same updates, so a failure here is not the driver's concern.
    .then(() => void relayUpdates().catch(() => undefined))
    .then(sendTripNeedsInBackground)
    .finally(() => (runningSync = undefined));
  return runningSync;
}

/** Collects paid credit and replacement grants, and fetches the whole account. */
export function syncWithOffice(): Promise<void> {
  revision = undefined;
  return runSync();
}

/** Being offline is normal, so this reports nothing. */
function runInBackground(sync: () => Promise<void>): void {
  const hasKey = isMember.value || profile.value.nextKey;
  if (hasKey && !document.hidden && !fatalError.value) sync().catch(() => undefined);
}

export function sendTripNeedsInBackground(): void {
  runInBackground(() => lockAccount(sendTripNeeds));
}

export function syncInBackground(): void {
  runInBackground(syncWithOffice);
}

export function startOfficeSync(): void {
  syncInBackground();
  setInterval(() => runInBackground(runSync), SYNC_INTERVAL_MS);
  addEventListener("online", syncInBackground);
  document.addEventListener("visibilitychange", syncInBackground);
}
