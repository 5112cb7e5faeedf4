import type { VNode } from "preact";
import { BackupButton } from "../components/backup";
import { LinkRow, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { formatTime } from "../format";
import { profile } from "../state";

export function GuestAccountScreen(): VNode {
  const { backupTime } = profile.value;
  return (
    <Screen title="Guest">
      <p>Your credit comes from vouchers. It stays at each voucher's charger, and does not expire.</p>
      <ul class="card">
        <LinkRow href="#/voucher" title="Your vouchers" />
      </ul>
      <section class="card padded">
        <h2>Backup</h2>
        <p>
          The office does not know who you are. If you lose this phone or its data, only a backup brings your credit
          back. Anyone who has the file can spend it.
        </p>
        <BackupButton isPrimary />
        <p class="hint">{backupTime ? `Last saved ${formatTime(backupTime)}` : "You have no backup yet."}</p>
      </section>
      <a class="button" href="#/join">
        Join as a member
      </a>
      <OfficeContact />
    </Screen>
  );
}
