/** What a phone says after it has taken an account over. */

import { type Signal, useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useId } from "preact/hooks";
import { formatTime } from "../format";
import { isRecoveryCodeExpired, revokeOtherPhones } from "../membership";
import { profile, updateProfile } from "../state";
import { useAction } from "./action";
import { Notice } from "./layout";

/** `RECOVERY_DURATION_S` in `crates/phone/phone`. */
const RECOVERY_DURATION_S = 14 * 86_400;

export function RecoveryHint(): VNode | null {
  const { recoveryTime } = profile.value;
  if (!recoveryTime || Date.now() / 1000 > recoveryTime + RECOVERY_DURATION_S) return null;
  return (
    <p class="hint">
      Your account came to this phone on {formatTime(recoveryTime)}. The last payments of your other phone can take
      several days to appear here. Until then, the credit shown may be too high.
    </p>
  );
}

export function ReplacementNotice(): VNode | null {
  const dismiss = useAction(() => updateProfile({ hasDroppedTrips: undefined }));
  if (!profile.value.hasDroppedTrips) return null;
  return (
    <Notice kind="info" title="Your credit is on this phone, but your trips are not">
      The credit is still at the chargers where your old phone put it, also what it sent ahead for a trip. Plan your
      stops again, so that the app keeps it there.
      <a href="#/trips">Open Trips</a>
      <button onClick={dismiss.start}>Hide this</button>
      {dismiss.errorNotice}
    </Notice>
  );
}

export function RecoveryCodeNotice(): VNode | null {
  const erase = useAction(() => updateProfile({ recoveryCode: undefined }));
  const { recoveryCode } = profile.value;
  if (!recoveryCode || isRecoveryCodeExpired()) return null;
  return (
    <Notice kind="info" title="Write down your recovery code">
      <p class="code">{recoveryCode}</p>
      You need it to lock out a lost phone without the office. Keep it away from this phone and from your backup. The
      app deletes it after a day.
      <button onClick={erase.start}>I have written it down</button>
      {erase.errorNotice}
    </Notice>
  );
}

export function RecoveryCodeInput({ code }: { code: Signal<string> }): VNode {
  const inputId = useId();
  return (
    <>
      <label for={inputId}>Recovery code</label>
      <input
        id={inputId}
        class="code"
        autocomplete="off"
        autocapitalize="characters"
        spellcheck={false}
        placeholder="XXXX-XXXX-XXXX-XXXX"
        value={code}
        onInput={(event) => (code.value = event.currentTarget.value)}
      />
    </>
  );
}

export function RevokeButton(): VNode {
  const isConfirming = useSignal(false);
  const code = useSignal("");
  const revoke = useAction(() => revokeOtherPhones(code.value).then(() => (isConfirming.value = false)));
  if (!isConfirming.value) return <button onClick={() => (isConfirming.value = true)}>Lock out other phones</button>;
  return (
    <>
      <p>This phone keeps your credit and receipts. Every other phone, and every backup saved so far, stops working.</p>
      {profile.value.account?.shared && (
        <p>The other phones under “Your phones” have their own keys, and go on working.</p>
      )}
      <p>If a phone or a backup was stolen, also report the theft to the office.</p>
      <RecoveryCodeInput code={code} />
      <p>
        The app shows it after each invitation; members who joined with an earlier version have none. Without it, ask
        the office for a new invitation code, which also locks them out.
      </p>
      {revoke.errorNotice}
      <button class="primary" onClick={revoke.start} disabled={revoke.isRunning}>
        Lock them out
      </button>
      <button onClick={() => (isConfirming.value = false)} disabled={revoke.isRunning}>
        Cancel
      </button>
    </>
  );
}

export function OtherPhonesNotice(): VNode | null {
  const dismiss = useAction(() => updateProfile({ otherPhones: undefined }));
  const { otherPhones } = profile.value;
  if (!otherPhones) return null;
  return otherPhones === "valid" ? (
    <Notice kind="warning" title="Your old phone can still pay">
      A backup copies your account. If the old phone is lost, sold or stolen, lock it out. That needs internet.
      <RevokeButton />
      <button onClick={dismiss.start}>The old phone is safe</button>
      {dismiss.errorNotice}
    </Notice>
  ) : (
    <Notice kind="success" title="Other phones are being locked out">
      Each charger refuses them once it has heard of this: at once when you charge there, otherwise within days. Earlier
      backups no longer work. If a phone was stolen, report the theft to the office: until then, you owe all that the
      thief has borrowed.
      <button onClick={dismiss.start}>Got it</button>
      {dismiss.errorNotice}
    </Notice>
  );
}
