/** Failures that the driver can act on. The code is the error's `name`, which survives the way out of the worker. */

import type { getErrorMessages } from "./error-messages";

export type ErrorCode = keyof ReturnType<typeof getErrorMessages>;

export class AppError extends Error {
  constructor(code: ErrorCode, cause?: unknown) {
    super(code, { cause });
    this.name = code;
  }
}

export function hasCode(error: unknown, code: ErrorCode): boolean {
  return error instanceof Error && error.name === code;
}

/** A browser reports a full disk, unlike an exhausted quota, as it does any other failed write. */
export function isStorageFault(error: unknown): boolean {
  return hasCode(error, "StorageFull") || hasCode(error, "StorageFailed");
}
