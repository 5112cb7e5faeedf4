/**
 * Whose account is on this phone: joining, restoring a backup, and revoking other phones.
 *
 * A new key waits in the profile until the office accepts it. A wrong code therefore changes nothing, and after a lost
 * reply the next sync finishes the change.
 *
 * Revoking other phones needs the recovery code, which the phone creates when it joins. It is in no backup, and soon
 * leaves the phone, so that whoever finds either cannot revoke the owner's phone.
 */

import { requireBrowserFeatures } from "./browser-features";
import { AppError, hasCode } from "./errors";
import { fetchAccount, fetchApi, fetchBytes, findRevocation, lockAccount } from "./member-api";
import { profile, refreshState, updateProfile, wallet, worker } from "./state";
import type { Bytes } from "./types";

/** A backup of a full-size cooperative has about 0.15 MB. */
const MAX_BACKUP_BYTES = 20_000_000;
const KEY_BYTES = 32;
/** Crockford's base 32, as in invitation codes. Sixteen characters hold 80 random bits. */
const CODE_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const CODE_LENGTH = 16;
const RECOVERY_CODE_RETENTION_S = 86_400;

function generateRecoveryCode(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(CODE_LENGTH));
  const characters = Array.from(bytes, (byte) => CODE_ALPHABET[byte % CODE_ALPHABET.length]);
  return characters.join("").replace(/.{4}(?!$)/g, "$&-");
}

export function isRecoveryCodeExpired(): boolean {
  return Math.abs(Date.now() / 1000 - (profile.value.keyTime ?? 0)) > RECOVERY_CODE_RETENTION_S;
}

/** Deletes a recovery code that the driver has left on the phone. */
export async function expireRecoveryCode(): Promise<void> {
  if (profile.value.recoveryCode && isRecoveryCodeExpired()) await updateProfile({ recoveryCode: undefined });
}

/** Asks the browser not to evict the wallet. Most grant that only to an installed app. */
export function requestPersistence(): Promise<boolean> {
  return navigator.storage.persist();
}

/** Nobody can give a guest their credit again, so only a backup lets another account replace it. */
function requireGuestBackup(): void {
  const hasGuestCredit = wallet.value?.isGuest && wallet.value.totalWh > 0;
  if (hasGuestCredit && !profile.value.backupTime) throw new AppError("GuestCreditUnsaved");
}

async function storeNextKey(nextRecoveryCode?: string): Promise<Bytes> {
  const nextKey = profile.value.nextKey ?? crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  await updateProfile({ nextKey, nextRecoveryCode });
  return nextKey;
}

async function adoptKey(nextKey: Bytes, invitationCode?: string): Promise<void> {
  const roster = await fetchBytes("roster");
  const reply = await fetchAccount(
    await worker.signFirstRequest(roster, await fetchBytes("challenge"), nextKey, invitationCode),
    invitationCode && profile.value.nextRecoveryCode,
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
    requireGuestBackup();
    try {
      if (!(await finishKeyChange())) {
        const nextKey = await storeNextKey(profile.value.nextRecoveryCode ?? generateRecoveryCode());
        await adoptKey(nextKey, invitationCode);
      }
    } catch (error) {
      if (hasCode(error, "InvalidInvitation")) await updateProfile({ nextKey: undefined });
      throw error;
    }
    void requestPersistence();
  });
}

function parseRecoveryCode(text: string): string {
  // A header takes no other characters, and the office ignores them.
  const code = text.normalize("NFKC").replace(/[^a-z0-9]/gi, "");
  if (code.length !== CODE_LENGTH) throw new AppError("InvalidRecoveryCode");
  return code;
}

export interface PhoneInvitation {
  name: string;
  code: string;
  expiry_time: number;
}

/** Asks the office for a code with which a further phone of this member joins. */
export async function invitePhone(
  name: string,
  limitMinor: number | undefined,
  recoveryCode: string,
): Promise<PhoneInvitation> {
  const code = parseRecoveryCode(recoveryCode);
  const query = new URLSearchParams({
    name,
    ...(limitMinor !== undefined && { monthly_limit_minor: String(limitMinor) }),
  });
  const request = await worker.signOfficeRequest(await fetchBytes("challenge"), 0);
  const response = await fetchApi(`phones?${query}`, request, code).catch((error: unknown) => {
    throw hasCode(error, "InvalidInvitation") ? new AppError("InvalidRecoveryCode") : error;
  });
  return (await response.json()) as PhoneInvitation;
}

/** Moves the account to a new key, which revokes every copy of this phone and every backup. */
export function revokeOtherPhones(recoveryCode: string): Promise<void> {
  return lockAccount(async () => {
    const code = parseRecoveryCode(recoveryCode);
    if (await finishKeyChange()) return;
    const challenge = await fetchBytes("challenge");
    // An earlier request for this key may still be on its way.
    const pendingKey = profile.value.nextKey;
    const nextKey = await storeNextKey();
    await fetchApi("key", await worker.signKeyRotation(challenge, nextKey), code).catch(async (error: unknown) => {
      if (!hasCode(error, "InvalidInvitation")) throw error;
      await updateProfile({ nextKey: pendingKey });
      throw new AppError("InvalidRecoveryCode");
    });
    await adoptKey(nextKey);
  });
}

export function restoreBackup(file: File): Promise<void> {
  return lockAccount(async () => {
    if (file.size > MAX_BACKUP_BYTES) throw new AppError("InvalidBackup");
    requireGuestBackup();
    await worker.restoreWallet(new Uint8Array(await file.arrayBuffer()), file.lastModified / 1000);
    await refreshState();
    void requestPersistence();
  });
}
