import type { VNode } from "preact";
import { BackupSection } from "../components/backup";
import { LanguageSetting } from "../components/language";
import { LinkRow, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { translate } from "../languages";

export function GuestAccountScreen(): VNode {
  return (
    <Screen title={translate("guest-account-title")}>
      <p>{translate("guest-account-hint")}</p>
      <ul class="card">
        <LinkRow href="#/voucher" title={translate("guest-account-vouchers")} />
      </ul>
      <BackupSection>
        <p>{translate("guest-account-backup-hint")}</p>
      </BackupSection>
      <a class="button" href="#/join">
        {translate("guest-account-join")}
      </a>
      <LanguageSetting />
      <OfficeContact />
    </Screen>
  );
}
