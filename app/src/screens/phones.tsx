/** The member's phones, and the invitation of a further one. */

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useId } from "preact/hooks";
import { useAction } from "../components/action";
import { Label, Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { RecoveryCodeInput } from "../components/recovery";
import { AppError } from "../errors";
import { formatDate, formatMoney, joinDetails } from "../format";
import { invitePhone, type PhoneInvitation } from "../membership";
import { syncInBackground } from "../office";
import { profile } from "../state";
import { parseAmountMinor } from "../typed-numbers";
import type { PhoneRow, PhoneState, SharedAccount } from "../types/office";

/** As in `crates/office/treasury/src/phones`. */
const MAX_NAME_LENGTH = 40;
const STATE_TEXTS: Record<PhoneState, string | undefined> = {
  active: undefined,
  blocked: "Blocked",
  removed: "Removed; its credit will return",
  closed: "Removed; its credit will return",
};

function describeLimit({ monthly_limit_minor: limitMinor, drawn_minor: drawnMinor }: PhoneRow): string {
  const limit = limitMinor === null ? "" : ` of ${formatMoney(limitMinor)}`;
  return `${formatMoney(drawnMinor)}${limit} received this month`;
}

function PhoneList({ shared, driver }: { shared: SharedAccount; driver?: number }): VNode {
  const phones = shared.phones.filter((phone) => phone.state !== "closed" || phone.credit_minor > 0);
  return (
    <>
      <ul class="card" aria-label="Phones">
        {phones.map((phone) => (
          <li class="row" key={phone.driver}>
            <Label
              title={phone.name}
              detail={joinDetails(
                phone.driver === driver && "This phone",
                STATE_TEXTS[phone.state] ?? describeLimit(phone),
              )}
            />
            <strong>{formatMoney(phone.credit_minor)}</strong>
          </li>
        ))}
        {shared.invitations.map((invitation) => (
          <li class="row" key={invitation.name}>
            <Label title={invitation.name} detail={`Invited until ${formatDate(invitation.expiry_time)}`} />
          </li>
        ))}
      </ul>
      <p>
        {shared.balance_minor < 0
          ? `You owe ${formatMoney(-shared.balance_minor)}, which your next payment repays.`
          : `Waiting at the office: ${formatMoney(shared.balance_minor)}.`}
      </p>
      <p class="hint">The office learns of sessions some days late, so a phone may have less credit than this.</p>
    </>
  );
}

function InvitationForm(): VNode {
  const [name, limit, recoveryCode] = [useSignal(""), useSignal(""), useSignal("")];
  const invitation = useSignal<PhoneInvitation | undefined>(undefined);
  const [nameId, limitId] = [useId(), useId()];
  const invite = useAction<[SubmitEvent]>(async () => {
    invitation.value = undefined;
    const limitMinor = parseAmountMinor(limit.value, profile.value.account!.decimalPlaces);
    if (limit.value.trim() && limitMinor === undefined) throw new AppError("InvalidLimit");
    invitation.value = await invitePhone(name.value, limitMinor, recoveryCode.value);
    [name.value, limit.value, recoveryCode.value] = ["", "", ""];
    syncInBackground();
  });
  return (
    <form class="card padded" onSubmit={invite.start}>
      <h2>Add a phone</h2>
      <label for={nameId}>Name of the phone</label>
      <input
        id={nameId}
        required
        maxLength={MAX_NAME_LENGTH}
        value={name}
        onInput={(event) => (name.value = event.currentTarget.value)}
      />
      <label for={limitId}>Monthly limit in {profile.value.account!.currency} (optional)</label>
      <input
        id={limitId}
        inputMode="decimal"
        value={limit}
        onInput={(event) => (limit.value = event.currentTarget.value)}
      />
      <RecoveryCodeInput code={recoveryCode} />
      {invite.errorNotice}
      <button class="primary" disabled={invite.isRunning}>
        Get a code
      </button>
      {invitation.value && (
        <Notice kind="success" title={`Code for ${invitation.value.name}`}>
          <p class="code">{invitation.value.code}</p>
          Open {location.host} on the other phone, and enter this code. It works once, until{" "}
          {formatDate(invitation.value.expiry_time)}. Whoever has it gets a share of your payments.
        </Notice>
      )}
    </form>
  );
}

export function PhonesScreen(): VNode {
  const { account } = profile.value;
  const hasLimit = account?.shared?.phones.some(
    (phone) => phone.driver === account.driver && phone.monthly_limit_minor !== null,
  );
  return (
    <Screen title="Your phones" backHref="#/account">
      <p>
        Several phones can share your payment reference and your statement. Each has its own credit: a payment goes to
        those that have least, as far as their monthly limits allow.
      </p>
      {account?.shared && <PhoneList shared={account.shared} driver={account.driver} />}
      {!account && <Notice kind="info">Connect to the internet once to see your phones.</Notice>}
      {hasLimit && <Notice kind="info">This phone has a monthly limit, so it cannot add others.</Notice>}
      {account && !hasLimit && <InvitationForm />}
      <p class="hint">To change a limit, or to block, replace or remove a phone, ask the office.</p>
      <OfficeContact />
    </Screen>
  );
}
