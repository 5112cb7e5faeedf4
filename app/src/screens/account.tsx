import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { LanguageSetting } from "../components/language";
import { useAction } from "../components/action";
import { BackupSection } from "../components/backup";
import { Label, LinkRow, Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { OtherPhonesNotice, RevokeButton } from "../components/recovery";
import { ReserveSetting } from "../components/reserve";
import { joinDetails } from "../format";
import { translate } from "../languages";
import { requestPersistence } from "../membership";
import { getCharger, profile, updateProfile, wallet } from "../state";
import { RevocationDetails } from "./revoked";

export function AccountScreen(): VNode {
  const { account, isRevoked, otherPhones, carriedContactCount, isOfficeRelayDisabled } = profile.value;
  const toggleRelay = useAction(() => updateProfile({ isOfficeRelayDisabled: !isOfficeRelayDisabled }));
  const isPersistent = useSignal(true);
  useEffect(() => void requestPersistence().then((isGranted) => (isPersistent.value = isGranted)), [isPersistent]);
  const phoneNames = account?.shared?.phones.filter((phone) => phone.state === "active").map((phone) => phone.name);
  const title = account?.name || translate("common-account");
  const membership = (
    <p class="hint">
      {joinDetails(account && translate("account-member", { member: account.memberId }), account?.cooperativeName)}
    </p>
  );
  if (isRevoked) {
    return (
      <Screen title={title}>
        {membership}
        <RevocationDetails />
        <LanguageSetting />
      </Screen>
    );
  }
  return (
    <Screen title={title}>
      {membership}
      <ul class="card">
        <LinkRow
          href="#/usual-chargers"
          title={translate("account-usual-chargers")}
          detail={wallet.value!.usualChargers.map((id) => getCharger(id).name).join(", ")}
        />
        <LinkRow
          href="#/phones"
          title={translate("common-your-phones")}
          detail={phoneNames?.join(", ") ?? translate("account-add-phone")}
        />
      </ul>
      <ReserveSetting />
      <BackupSection>
        <p>{translate("account-backup-hint")}</p>
        {!isPersistent.value && <Notice kind="warning">{translate("account-not-persistent")}</Notice>}
      </BackupSection>
      {otherPhones === "revoked" && <OtherPhonesNotice />}
      <section class="card padded">
        <h2>{translate("account-lost")}</h2>
        <p>{translate("account-lost-hint")}</p>
        <RevokeButton />
        <a class="button" href="#/join">
          {translate("common-new-invitation")}
        </a>
      </section>
      <section class="card padded">
        <h2>{translate("account-relay")}</h2>
        <p>{translate("account-relay-hint")}</p>
        <p class="hint">{translate("account-relay-count", { count: carriedContactCount ?? 0 })}</p>
        <label class="row">
          <Label title={translate("account-relay-office")} detail={translate("account-relay-office-hint")} />
          <input type="checkbox" checked={!isOfficeRelayDisabled} onChange={toggleRelay.start} />
        </label>
        {toggleRelay.errorNotice}
      </section>
      <LanguageSetting />
      <OfficeContact />
    </Screen>
  );
}
