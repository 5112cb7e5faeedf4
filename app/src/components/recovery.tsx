/** What a phone says after it has taken an account over. */

import { type Signal, useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useId } from "preact/hooks";
import { formatTime } from "../format";
import { translate } from "../languages";
import { isRecoveryCodeExpired, revokeOtherPhones } from "../membership";
import { profile, updateProfile } from "../state";
import { useAction } from "./action";
import { CodeInput } from "./code-input";
import { Notice } from "./layout";

/** `RECOVERY_DURATION_S` in `crates/phone/phone`. */
const RECOVERY_DURATION_S = 14 * 86_400;

export function RecoveryHint(): VNode | null {
  const { recoveryTime } = profile.value;
  if (!recoveryTime || Date.now() / 1000 > recoveryTime + RECOVERY_DURATION_S) return null;
  return <p class="hint">{translate("recovery-hint", { time: formatTime(recoveryTime) })}</p>;
}

export function ReplacementNotice(): VNode | null {
  const dismiss = useAction(() => updateProfile({ hasDroppedTrips: undefined }));
  if (!profile.value.hasDroppedTrips) return null;
  return (
    <Notice kind="info" title={translate("recovery-trips-dropped")}>
      {translate("recovery-trips-hint")}
      <a href="#/trips">{translate("recovery-open-trips")}</a>
      <button onClick={dismiss.start}>{translate("recovery-hide")}</button>
      {dismiss.errorNotice}
    </Notice>
  );
}

export function RecoveryCodeNotice(): VNode | null {
  const erase = useAction(() => updateProfile({ recoveryCode: undefined }));
  const { recoveryCode } = profile.value;
  if (!recoveryCode || isRecoveryCodeExpired()) return null;
  return (
    <Notice kind="info" title={translate("recovery-code-title")}>
      <p class="code">{recoveryCode}</p>
      {translate("recovery-code-hint")}
      <button onClick={erase.start}>{translate("recovery-code-noted")}</button>
      {erase.errorNotice}
    </Notice>
  );
}

export function RecoveryCodeInput({ code }: { code: Signal<string> }): VNode {
  const inputId = useId();
  return (
    <>
      <label for={inputId}>{translate("recovery-code")}</label>
      <CodeInput id={inputId} code={code} groupCount={4} />
    </>
  );
}

export function RevokeButton(): VNode {
  const isConfirming = useSignal(false);
  const code = useSignal("");
  const revoke = useAction(() => revokeOtherPhones(code.value).then(() => (isConfirming.value = false)));
  if (!isConfirming.value)
    return <button onClick={() => (isConfirming.value = true)}>{translate("recovery-revoke")}</button>;
  return (
    <>
      <p>{translate("recovery-revoke-effect")}</p>
      {profile.value.account?.shared && <p>{translate("recovery-revoke-shared")}</p>}
      <p>{translate("recovery-report-theft")}</p>
      <RecoveryCodeInput code={code} />
      <p>{translate("recovery-code-missing")}</p>
      {revoke.errorNotice}
      <button class="primary" onClick={revoke.start} disabled={revoke.isRunning}>
        {translate("recovery-revoke-confirm")}
      </button>
      <button onClick={() => (isConfirming.value = false)} disabled={revoke.isRunning}>
        {translate("recovery-cancel")}
      </button>
    </>
  );
}

export function OtherPhonesNotice(): VNode | null {
  const dismiss = useAction(() => updateProfile({ otherPhones: undefined }));
  const { otherPhones } = profile.value;
  if (!otherPhones) return null;
  return otherPhones === "valid" ? (
    <Notice kind="warning" title={translate("recovery-old-phone")}>
      {translate("recovery-old-phone-hint")}
      <RevokeButton />
      <button onClick={dismiss.start}>{translate("recovery-old-phone-safe")}</button>
      {dismiss.errorNotice}
    </Notice>
  ) : (
    <Notice kind="success" title={translate("recovery-revoked")}>
      {translate("recovery-revoked-hint")}
      <button onClick={dismiss.start}>{translate("recovery-acknowledge")}</button>
      {dismiss.errorNotice}
    </Notice>
  );
}
