/** HTTP requests to the office (`crates/office/member-api`). */

import { AppError, type ErrorCode, hasCode } from "./errors";
import type { Account, Bytes, Cooperative, Profile, Revocation } from "./types";

export const REQUEST_TIMEOUT_MS = 15_000;
const ERROR_CODES: Record<number, ErrorCode> = {
  401: "UnknownWallet",
  403: "InvalidInvitation",
  422: "PhoneRefused",
  429: "OfficeBusy",
  503: "OfficeBusy",
};

export interface Reply {
  cooperative: Cooperative;
  account: Account;
  /** For the wallet, in hexadecimal. */
  answer: string;
  /** An earlier phone has held credit of this account. */
  isReplacement: boolean;
  /** Identifies this state of the account, for `fetchChangedAccount`. */
  revision?: string | null;
}

export async function fetchApi(path: string, body?: Bytes, recoveryCode?: string): Promise<Response> {
  const headers = recoveryCode ? { "Cowbridge-Recovery-Code": recoveryCode } : undefined;
  const options = { method: body ? "POST" : "GET", headers, body, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  const response = await fetch(`/api/v1/${path}`, options).catch((error: unknown) => {
    throw new AppError("OfficeUnreachable", error);
  });
  if (!response.ok) throw new AppError(ERROR_CODES[response.status] ?? "OfficeRefused", await response.text());
  return response;
}

export async function fetchBytes(path: string): Promise<Bytes> {
  return new Uint8Array(await (await fetchApi(path)).arrayBuffer());
}

export async function fetchAccount(request: Bytes, recoveryCode?: string): Promise<Reply> {
  return (await (await fetchApi("account", request, recoveryCode)).json()) as Reply;
}

/** Returns nothing if the account is still as in the reply with `revision`. */
export async function fetchChangedAccount(request: Bytes, revision: string): Promise<Reply | undefined> {
  const response = await fetchApi(`account?revision=${revision}`, request);
  return response.status === 204 ? undefined : ((await response.json()) as Reply);
}

export function buildProfile({ cooperative, account }: Reply): Profile {
  return { cooperative, account, officeTime: Date.now() / 1000, isRevoked: false, revocation: undefined };
}

/** Returns why the office does not accept a key, if that is what `error` reports. */
export function findRevocation(error: unknown): Revocation | undefined {
  return hasCode(error, "UnknownWallet") ? ((error as AppError).cause as Revocation) : undefined;
}

/** Runs one change of the account at a time, so that no answer to a key arrives after that key has been replaced. */
export function lockAccount(run: () => Promise<void>): Promise<void> {
  const result = queue.then(run);
  queue = result.catch(() => undefined);
  return result;
}

let queue = Promise.resolve();
