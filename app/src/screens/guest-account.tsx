import type { VNode } from "preact";
import { BackupButton } from "../components/backup";
import { LanguageSetting } from "../components/language";
import { LinkRow, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { formatTime } from "../format";
import { translate } from "../languages";
import { profile } from "../state";

export function GuestAccountScreen(): VNode {
  const { backupTime } = profile.value;
  return (
    <Screen title={translate("guest-account-title")}>
      <p>{translate("guest-account-hint")}</p>
      <ul class="card">
        <LinkRow href="#/voucher" title={translate("guest-account-vouchers")} />
      </ul>
      <section class="card padded">
        <h2>{translate("account-backup")}</h2>
        <p>{translate("guest-account-backup-hint")}</p>
        <BackupButton isPrimary />
        <p class="hint">
          {backupTime
            ? translate("account-backup-time", { time: formatTime(backupTime) })
            : translate("account-no-backup")}
        </p>
      </section>
      <a class="button" href="#/join">
        {translate("guest-account-join")}
      </a>
      <LanguageSetting />
      <OfficeContact />
    </Screen>
  );
}
