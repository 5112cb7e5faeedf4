//! What chargers have reported about themselves, and the activation of a ledger format once all of them read it.

use cowbridge_node::NodeError;
use cowbridge_protocol::{ChargerId, ChargerReport, LedgerFormat, PublicRecord};
use cowbridge_sync::Greeting;

use crate::{Office, OfficeError, PendingLogs};

/// An older phone carries no statement that is signed under format 3.
const MIN_CARRIER_WIRE_VERSION: u32 = 3;

/// Reads what chargers have reported.
#[derive(Clone, Copy)]
pub struct Fleet<'a> {
    office: &'a Office,
}

impl<'a> Fleet<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the last report in the charger's log, final or not, with its time by the charger's clock.
    pub fn find_charger_report(self, charger: ChargerId) -> Option<(ChargerReport, i64)> {
        let replica = self.office.node.get_replica();
        let dated = replica.get_checked_state(charger)?.get_last_report()?;
        Some((dated.report, replica.get_directory().get_roster().start_time + 60 * i64::from(dated.minute)))
    }

    /// Returns the issued chargers in good standing that have not reported that they read `format`. A stolen one is
    /// left out, because the key change that excludes it needs the activation.
    pub fn list_chargers_without(self, format: LedgerFormat) -> Vec<ChargerId> {
        let get_format =
            |charger| self.find_charger_report(charger).map_or(LedgerFormat::BASE, |(report, _)| report.format);
        let chargers = self.office.list_chargers_in_good_standing().filter(|&charger| {
            !PendingLogs::new(self.office).is_unissued(charger) && !self.office.registry.is_stolen(charger)
        });
        chargers.filter(|&charger| get_format(charger) < format).collect()
    }

    /// Returns whether a charger in good standing has reported a release before format 3, which is not active yet.
    pub(crate) fn has_outdated_charger(self) -> bool {
        let has_reported = |charger| self.find_charger_report(charger).is_some();
        self.office.node.get_replica().get_directory().get_active_format() < LedgerFormat::VERSION_3
            && self.list_chargers_without(LedgerFormat::VERSION_3).into_iter().any(has_reported)
    }
}

pub struct FormatActivation<'a> {
    office: &'a mut Office,
}

impl<'a> FormatActivation<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Notes a phone's version while that can hold up the activation.
    pub(crate) fn observe_phone(&mut self, greeting: Greeting) -> Result<(), NodeError> {
        if self.is_format_3_active() { Ok(()) } else { self.office.node.record_phone_version(greeting.versions.newest) }
    }

    fn is_format_3_active(&self) -> bool {
        self.office.node.get_replica().get_directory().get_active_format() >= LedgerFormat::VERSION_3
    }

    fn require_current_phones(&self) -> Result<(), OfficeError> {
        let versions = self.office.node.load_phone_versions()?;
        let outdated_count = versions.iter().filter(|&&version| version < MIN_CARRIER_WIRE_VERSION).count();
        if 2 * outdated_count > versions.len() && !self.is_format_3_active() {
            return Err(OfficeError::PhonesNotUpgraded { outdated_count, phone_count: versions.len() });
        }
        Ok(())
    }

    /// Lets chargers write the newest format that the office's own release reads. Unless `is_forced`, it fails while a
    /// charger could not read that, or most phones could not carry it. Returns whether the format was inactive before.
    pub fn activate_format(&mut self, is_forced: bool, time: i64) -> Result<bool, OfficeError> {
        let directory = self.office.node.get_replica().get_directory();
        let format = directory.get_release().format;
        if directory.get_active_format() >= format {
            return Ok(false);
        }
        if !is_forced {
            if let charger_count @ 1.. = Fleet::new(self.office).list_chargers_without(format).len() {
                return Err(OfficeError::ChargersNotUpgraded { format, charger_count });
            }
            self.require_current_phones()?;
        }
        self.office.sign_public(&PublicRecord::ActivateFormat { format }, time).map(|_| true)
    }
}
