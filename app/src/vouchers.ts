/** Adding a voucher. The next contact with its charger redeems it. */

import { requireBrowserFeatures } from "./browser-features";
import { fetchApi, fetchBytes, lockAccount } from "./member-api";
import { requestPersistence } from "./membership";
import { refreshSnapshot, refreshState, wallet, worker } from "./state";
import type { Cooperative } from "./types";

/** `text` is a code, or the link in a voucher's QR code. A phone without an account becomes a guest's, which needs internet. */
export async function addVoucher(text: string): Promise<void> {
  if (wallet.value?.isEnrolled) return worker.addVoucher(text).then(refreshSnapshot);
  await lockAccount(async () => {
    requireBrowserFeatures();
    const cooperative = (await (await fetchApi("cooperative")).json()) as Cooperative;
    await worker.createGuest(await fetchBytes("roster"), cooperative, text);
    await refreshState();
    void requestPersistence();
  });
}

export function removeVoucher(code: string): Promise<void> {
  return worker.removeVoucher(code).then(refreshSnapshot);
}
