import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { useAction } from "../components/action";
import { BackupButton } from "../components/backup";
import { Label, LinkRow, Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { OtherPhonesNotice, RevokeButton } from "../components/recovery";
import { ReserveSetting } from "../components/reserve";
import { formatTime, joinDetails } from "../format";
import { requestPersistence } from "../membership";
import { getCharger, profile, updateProfile, wallet } from "../state";
import { RevocationDetails } from "./revoked";

export function AccountScreen(): VNode {
  const { account, backupTime, isRevoked, otherPhones, carriedContactCount, isOfficeRelayDisabled } = profile.value;
  const toggleRelay = useAction(() => updateProfile({ isOfficeRelayDisabled: !isOfficeRelayDisabled }));
  const isPersistent = useSignal(true);
  useEffect(() => void requestPersistence().then((isGranted) => (isPersistent.value = isGranted)), [isPersistent]);
  const phoneNames = account?.shared?.phones.filter((phone) => phone.state === "active").map((phone) => phone.name);
  const title = account?.name || "Account";
  const membership = (
    <p class="hint">{joinDetails(account && `Member ${account.memberId}`, account?.cooperativeName)}</p>
  );
  if (isRevoked) {
    return (
      <Screen title={title}>
        {membership}
        <RevocationDetails />
      </Screen>
    );
  }
  return (
    <Screen title={title}>
      {membership}
      <ul class="card">
        <LinkRow
          href="#/usual-chargers"
          title="Your usual chargers"
          detail={wallet.value!.usualChargers.map((id) => getCharger(id).name).join(", ")}
        />
        <LinkRow href="#/phones" title="Your phones" detail={phoneNames?.join(", ") ?? "Add one for another car"} />
      </ul>
      <ReserveSetting />
      <section class="card padded">
        <h2>Backup</h2>
        <p>
          Keep it somewhere private, away from this phone: anyone who has the file can spend your credit. An old backup
          still gets all your credit back, unless you have used a new code or locked out other phones since.
        </p>
        {!isPersistent.value && (
          <Notice kind="warning">
            Your browser may clear this app's data when space runs low. Add the app to your home screen, and keep a
            backup.
          </Notice>
        )}
        <BackupButton isPrimary />
        <p class="hint">{backupTime ? `Last saved ${formatTime(backupTime)}` : "You have no backup yet."}</p>
      </section>
      {otherPhones === "revoked" && <OtherPhonesNotice />}
      <section class="card padded">
        <h2>Lost a phone or a backup?</h2>
        <p>Whoever has it can spend your credit until you lock it out. That needs internet and your recovery code.</p>
        <RevokeButton />
        <a class="button" href="#/join">
          Enter a new invitation code
        </a>
      </section>
      <section class="card padded">
        <h2>Carrying updates</h2>
        <p>
          Members' phones carry the chargers' records between the valleys. Other drivers' payments are encrypted, and so
          are yours on their phones.
        </p>
        <p class="hint">Exchanges with this phone: {carriedContactCount ?? 0}</p>
        <label class="row">
          <Label
            title="Pass them to the office too"
            detail="Up to 2 MB of internet data after a stop, or every 6 hours while open"
          />
          <input type="checkbox" checked={!isOfficeRelayDisabled} onChange={toggleRelay.start} />
        </label>
        {toggleRelay.errorNotice}
      </section>
      <OfficeContact />
    </Screen>
  );
}
