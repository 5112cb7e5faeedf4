//! When the ledger key changes, and under which key the office writes. See `journal/decisions/gossip/ledger-key.md`.

use std::collections::BTreeSet;

use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, KeyChanges, KeyId, LedgerFormat, PrivateRecord, PublicRecord};
use serde::{Deserialize, Serialize};

use crate::{NeededSets, Office, OfficeError, PendingLogs};

/// Retirements and convictions wait until the last change is this old. Each change costs every phone a download.
const BATCH_INTERVAL_MINUTES: u32 = 7 * 24 * 60;
const MAX_NAMED_CHARGER_COUNT: usize = 20;

/// How far the newest ledger key has spread.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct LedgerKeyStatus {
    pub change_time: i64,
    pub excluded_chargers: Vec<String>,
    /// Those whose logs, as the office holds them, have not selected the key.
    pub waiting_chargers: Vec<String>,
}

fn get_changes(node: &Node) -> &KeyChanges {
    node.get_replica().get_directory().get_key_changes()
}

impl LedgerKeyStatus {
    /// Returns `None` while the founding key is in use.
    pub fn read(office: &Office) -> Option<Self> {
        let directory = office.node.get_replica().get_directory();
        let change = get_changes(&office.node).list_current_changes().max_by_key(|change| change.generation)?;
        let waiting_chargers = office
            .node
            .list_key_recipients(change.id)
            .filter(|&it| office.node.is_charger_active(it) && !PendingLogs::new(office).is_unissued(it));
        Some(Self {
            change_time: directory.get_roster().start_time + 60 * i64::from(change.minute),
            excluded_chargers: change.excluded_chargers.iter().map(|&it| directory.format_charger(it)).collect(),
            waiting_chargers: waiting_chargers
                .map(|it| directory.format_charger(directory.find_current_log(it)))
                .collect(),
        })
    }

    /// `date` is the text for `change_time`.
    pub fn format_progress(&self, date: &str) -> String {
        let progress = match &self.waiting_chargers[..] {
            [] => "Every remaining charger uses it".into(),
            names if names.len() <= MAX_NAMED_CHARGER_COUNT => format!("Not yet confirmed by: {}", names.join(", ")),
            names => format!("Not yet confirmed by {} chargers", names.len()),
        };
        format!("The ledger key last changed on {date}. {progress}.")
    }
}

pub struct LedgerKeyChanger<'a> {
    office: &'a mut Office,
}

impl<'a> LedgerKeyChanger<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Notes that the first `log_length` entries of the charger's log have selected the key `id`.
    pub fn restore_selection(&mut self, charger: ChargerId, log_length: u32, id: KeyId) {
        self.office.restored_selections.insert(charger, (log_length, id));
    }

    /// Excludes `charger` from all later keys, for good. Before format 3 is active, the change waits for the
    /// activation.
    pub fn report_theft(&mut self, charger: ChargerId, time: i64) -> Result<(), OfficeError> {
        let directory = self.office.node.get_replica().get_directory();
        directory.get_charger(charger).ok_or(OfficeError::UnusableCharger(charger))?;
        for charger in Vec::from_iter(directory.list_charger_logs(charger)) {
            if !self.office.get_registry()?.is_stolen(charger) {
                self.office.sign_private(&PrivateRecord::ReportTheft { charger }, time)?;
            }
        }
        self.sign_urgent_change(time).map(drop)
    }

    /// Changes the key if a stolen charger holds it, or if copies of the office have made different changes. Missing
    /// records do not delay it: if one is a key change, its return causes a merge. Returns whether the key changed.
    pub fn sign_urgent_change(&mut self, time: i64) -> Result<bool, OfficeError> {
        let changes = get_changes(&self.office.node);
        let is_due = changes.list_current_changes().count() > 1
            || self.office.registry.stolen_chargers.iter().any(|&charger| !changes.is_excluded(charger));
        if is_due { self.sign_change(time) } else { Ok(false) }
    }

    /// Changes the key if a retired or convicted charger holds it, at most once per batch interval. A retired validator
    /// keeps it while a log needs that validator.
    pub fn sign_batched_change(&mut self, time: i64) -> Result<bool, OfficeError> {
        let (changes, minute) = (get_changes(&self.office.node), self.count_minutes(time));
        let mut holders = self.collect_untrusted_chargers();
        holders.retain(|&charger| !changes.is_excluded(charger) && !PendingLogs::new(self.office).is_unissued(charger));
        let is_recent = changes.list_current_changes().any(|it| it.minute.abs_diff(minute) < BATCH_INTERVAL_MINUTES);
        if is_recent || holders.is_empty() {
            return Ok(false);
        }
        let needed_validators = self.collect_needed_validators();
        // Only format 4 shows that no charger runs release 0.3.0, which relays no key for a retired charger.
        let directory = self.office.node.get_replica().get_directory();
        let is_due = !holders.is_subset(&needed_validators)
            && (needed_validators.is_empty() || directory.can_write_format(LedgerFormat::VERSION_4));
        if is_due { self.sign_change(time) } else { Ok(false) }
    }

    /// Signs the records with which the genesis file of `charger` gives it the current key, before its first sale. It
    /// fails for a stolen charger, which would write under the founding key.
    pub fn sign_installed_keys(&mut self, charger: ChargerId, time: i64) -> Result<(), OfficeError> {
        if self.office.get_registry()?.is_stolen(charger) {
            return Err(OfficeError::StolenCharger(
                self.office.node.get_replica().get_directory().format_charger(charger),
            ));
        }
        let mut pages = self.office.node.seal_keys(|_, recipient| recipient == charger).into_iter();
        pages.try_for_each(|page| self.office.sign_public(&PublicRecord::InstallLedgerKey(page), time).map(drop))
    }

    /// Signs the pages that a phone may take. A charger whose key is still at the office needs none.
    pub(crate) fn sign_pages(&mut self) {
        let (office, node) = (&*self.office, &self.office.node);
        let pages = node
            .seal_keys(|id, charger| !node.has_key_page(id, charger) && !PendingLogs::new(office).is_unissued(charger));
        self.office.node.sign_key_pages(pages);
    }

    fn count_minutes(&self, time: i64) -> u32 {
        self.office.node.get_replica().get_directory().get_roster().count_minutes(time)
    }

    fn collect_untrusted_chargers(&self) -> BTreeSet<ChargerId> {
        let (node, registry) = (&self.office.node, &self.office.registry);
        let chargers = node.get_replica().get_directory().list_chargers().map(|(charger, _)| charger);
        let is_stolen =
            |id| node.get_replica().get_directory().list_charger_logs(id).any(|log| registry.is_stolen(log));
        chargers.filter(|&charger| !node.is_charger_active(charger) || is_stolen(charger)).collect()
    }

    /// Returns the retired validators whose exclusion would leave a log without slack.
    fn collect_needed_validators(&self) -> BTreeSet<ChargerId> {
        let statuses = crate::ValidatorStatuses::new(self.office, []);
        let list_validators =
            |status| Vec::from_iter(NeededSets::new(self.office, &statuses, &status).list_needed_retired_validators());
        self.office.list_plan_statuses().flat_map(list_validators).collect()
    }

    fn sign_change(&mut self, time: i64) -> Result<bool, OfficeError> {
        let node = &self.office.node;
        if !node.get_replica().get_directory().can_write_format(LedgerFormat::VERSION_3) {
            return Ok(false);
        }
        let excluded_chargers = &self.collect_untrusted_chargers() - &self.collect_needed_validators();
        let minute = self.count_minutes(time);
        let change = get_changes(node).draft_change(excluded_chargers, minute, &node.get_identity().secret_key);
        self.office.sign_public(&PublicRecord::ChangeLedgerKey(change), time).map(|_| true)
    }
}

/// Returns the newest key that every remaining charger named in `record` is known to hold; `None` is the founding key.
/// A top-up reaches a phone without any sealed key, and must be spendable at once, even in a valley that is cut off.
pub(crate) fn choose_record_key(office: &Office, record: &PrivateRecord) -> Option<KeyId> {
    let amounts_wh = match record {
        // Any charger must be able to serve a new driver, and to refuse a revoked key. The record names no charger.
        PrivateRecord::DriverKey { .. } => return None,
        PrivateRecord::Grant(grant) => &grant.totals_wh[..],
        PrivateRecord::Allowance(allowance) => &allowance.caps_wh,
        PrivateRecord::Recall(recall) => &recall.limits_wh,
        PrivateRecord::VoucherPage(page) => &[(page.charger, 0)],
        PrivateRecord::VoucherBlock(block) => &[(block.charger, 0)],
        PrivateRecord::WriteOff { amounts_wh, .. } => amounts_wh,
        _ => &[],
    };
    let (replica, changes) = (office.node.get_replica(), get_changes(&office.node));
    let mut candidates = Some(Vec::from_iter(changes.list_changes())).filter(|changes| !changes.is_empty())?;
    let readers = amounts_wh.iter().map(|&(charger, _)| charger).filter(|&charger| {
        replica.get_directory().get_charger(charger).is_some()
            && office.node.is_active(charger)
            && !changes.is_excluded(charger)
            && !PendingLogs::new(office).is_unissued(charger)
    });
    let find_held_id = |charger| match office.restored_selections.get(&charger) {
        Some(&(log_length, id)) if log_length > replica.get_held_length(charger) => Some(id),
        _ => {
            // A successor log selects its key with its first sale.
            let logs = std::iter::successors(Some(charger), |&log| replica.get_directory().find_predecessor_log(log));
            let selected_id = logs.take(replica.count_logs() as usize).find_map(|log| replica.get_selected_key(log));
            selected_id.or_else(|| changes.find_installed_id(replica.get_directory().get_voter(charger)))
        }
    };
    for held_id in BTreeSet::from_iter(readers.map(find_held_id)) {
        let held_ids = changes.collect_opened_ids(held_id?);
        candidates.retain(|change| held_ids.contains(&change.id));
    }
    candidates.into_iter().max_by_key(|change| change.generation).map(|change| change.id)
}
