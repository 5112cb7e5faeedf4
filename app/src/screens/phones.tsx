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
import { translate } from "../languages";
import { invitePhone, type PhoneInvitation } from "../membership";
import { syncInBackground } from "../office";
import { profile } from "../state";
import { parseAmountMinor } from "../typed-numbers";
import type { PhoneRow, PhoneState, SharedAccount } from "../types/office";

/** As in `crates/office/treasury/src/phones`. */
const MAX_NAME_LENGTH = 40;
function getStateTexts(): Record<PhoneState, string | undefined> {
  return {
    active: undefined,
    blocked: translate("phones-blocked"),
    removed: translate("phones-removed"),
    closed: translate("phones-removed"),
  };
}

function describeLimit({ monthly_limit_minor: limitMinor, drawn_minor: drawnMinor }: PhoneRow): string {
  const amount = formatMoney(drawnMinor);
  if (limitMinor === null) return translate("phones-received", { amount });
  const limit = formatMoney(limitMinor);
  return translate("phones-received-of-limit", { amount, limit });
}

function PhoneList({ shared, driver }: { shared: SharedAccount; driver?: number }): VNode {
  const phones = shared.phones.filter((phone) => phone.state !== "closed" || phone.credit_minor > 0);
  return (
    <>
      <ul class="card" aria-label={translate("phones-list")}>
        {phones.map((phone) => (
          <li class="row" key={phone.driver}>
            <Label
              title={phone.name}
              detail={joinDetails(
                phone.driver === driver && translate("phones-this-phone"),
                getStateTexts()[phone.state] ?? describeLimit(phone),
              )}
            />
            <strong>{formatMoney(phone.credit_minor)}</strong>
          </li>
        ))}
        {shared.invitations.map((invitation) => (
          <li class="row" key={invitation.name}>
            <Label
              title={invitation.name}
              detail={translate("phones-invited", { date: formatDate(invitation.expiry_time) })}
            />
          </li>
        ))}
      </ul>
      <p>
        {shared.balance_minor < 0
          ? translate("phones-debt", { amount: formatMoney(-shared.balance_minor) })
          : translate("phones-balance", { amount: formatMoney(shared.balance_minor) })}
      </p>
      <p class="hint">{translate("phones-delay")}</p>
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
      <h2>{translate("phones-add")}</h2>
      <label for={nameId}>{translate("phones-name")}</label>
      <input
        id={nameId}
        required
        maxLength={MAX_NAME_LENGTH}
        value={name}
        onInput={(event) => (name.value = event.currentTarget.value)}
      />
      <label for={limitId}>{translate("phones-limit", { currency: profile.value.account!.currency })}</label>
      <input
        id={limitId}
        inputMode="decimal"
        value={limit}
        onInput={(event) => (limit.value = event.currentTarget.value)}
      />
      <RecoveryCodeInput code={recoveryCode} />
      {invite.errorNotice}
      <button class="primary" disabled={invite.isRunning}>
        {translate("phones-get-code")}
      </button>
      {invitation.value && (
        <Notice kind="success" title={translate("phones-code", { name: invitation.value.name })}>
          <p class="code">{invitation.value.code}</p>
          {translate("phones-code-hint", { host: location.host, date: formatDate(invitation.value.expiry_time) })}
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
    <Screen title={translate("common-your-phones")} backHref="#/account">
      <p>{translate("phones-explanation")}</p>
      {account?.shared && <PhoneList shared={account.shared} driver={account.driver} />}
      {!account && <Notice kind="info">{translate("phones-offline")}</Notice>}
      {hasLimit && <Notice kind="info">{translate("phones-limited")}</Notice>}
      {account && !hasLimit && <InvitationForm />}
      <p class="hint">{translate("phones-ask-office")}</p>
      <OfficeContact />
    </Screen>
  );
}
