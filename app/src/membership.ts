/**
 * Whose account is on this phone: joining, restoring a backup, and revoking other phones.
 *
 * A new key waits in the profile until the office accepts it. A wrong code therefore changes nothing, and after a lost
 * reply the next sync finishes the change.
 */

import { requireBrowserFeatures } from "./browser-features";
import { AppError, hasCode } from "./errors";
import { fetchAccount, fetchApi, fetchBytes, findRevocation, lockAccount } from "./member-api";
import { profile, refreshState, updateProfile, worker } from "./state";
import type { Bytes } from "./types";

/** A backup of a full-size cooperative has about 0.15 MB. */
const MAX_BACKUP_BYTES = 20_000_000;
const KEY_BYTES = 32;

/** Asks the browser not to evict the wallet. Most grant that only to an installed app. */
export function requestPersistence(): Promise<boolean> {
  return navigator.storage.persist();
}

async function storeNextKey(): Promise<Bytes> {
  const nextKey = profile.value.nextKey ?? crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  await updateProfile({ nextKey });
  return nextKey;
}

async function adoptKey(nextKey: Bytes, invitationCode?: string): Promise<void> {
  const roster = await fetchBytes("roster");
  const reply = await fetchAccount(
    await worker.signFirstRequest(roster, await fetchBytes("challenge"), nextKey, invitationCode),
  );
  await worker.adoptKey(roster, nextKey, reply);
  await refreshState();
}

/** Finishes a change of key whose reply was lost. Returns false if the office has accepted none. */
export async function finishKeyChange(): Promise<boolean> {
  const { nextKey } = profile.value;
  if (!nextKey) return false;
  try {
    await adoptKey(nextKey);
    return true;
  } catch (error) {
    const revocation = findRevocation(error);
    if (!revocation) throw error;
    // The office never enrols a revoked key again. The request for an unknown one may still be on its way.
    if (revocation !== "unknown") await updateProfile({ nextKey: undefined });
    return false;
  }
}

/** `text` is an invitation code, or a message that holds the code or its link. */
export function joinCooperative(text: string): Promise<void> {
  // A mail scanner's redirect holds the link percent-encoded.
  const invitationCode = (/code(?:=|%3D)([\w-]+)/i.exec(text) ?? /\b(\w{4}(?:-\w{4}){3})\b/.exec(text))?.[1] ?? text;
  return lockAccount(async () => {
    requireBrowserFeatures();
    try {
      if (!(await finishKeyChange())) await adoptKey(await storeNextKey(), invitationCode);
    } catch (error) {
      if (hasCode(error, "InvalidInvitation")) await updateProfile({ nextKey: undefined });
      throw error;
    }
    void requestPersistence();
  });
}

/** Moves the account to a new key, which revokes every other phone and every backup. */
export function revokeOtherPhones(): Promise<void> {
  return lockAccount(async () => {
    if (await finishKeyChange()) return;
    const challenge = await fetchBytes("challenge");
    const nextKey = await storeNextKey();
    await fetchApi("key", await worker.signKeyRotation(challenge, nextKey));
    await adoptKey(nextKey);
  });
}

export function restoreBackup(file: File): Promise<void> {
  return lockAccount(async () => {
    if (file.size > MAX_BACKUP_BYTES) throw new AppError("InvalidBackup");
    await worker.restoreWallet(new Uint8Array(await file.arrayBuffer()), file.lastModified / 1000);
    await refreshState();
    void requestPersistence();
  });
}
