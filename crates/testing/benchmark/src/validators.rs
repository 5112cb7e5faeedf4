//! Who validates which logs in the synthetic cooperative.

use std::collections::BTreeSet;

use cowbridge_fba::{EchoRule, QuorumSet};
use cowbridge_harness::Founding;
use cowbridge_protocol::{ChargerId, ChargerInfo};

pub const LOG_COUNT: u32 = 1_800;
const VALLEY_COUNT: u32 = 40;
pub const LOGS_PER_VALLEY: u32 = LOG_COUNT / VALLEY_COUNT;
/// The planner gives a cooperative of this size about 530 signers.
const SIGNERS_PER_VALLEY: u32 = 13;
/// No signer is replaced.
pub const MAX_REPLACEMENT_COUNT: u32 = (LOGS_PER_VALLEY - SIGNERS_PER_VALLEY - 1) * VALLEY_COUNT;
pub const MEMBER_COUNT: u32 = 69;
pub const THRESHOLD: u32 = 43;
/// The valleys form a ring, and a set draws its members from this many neighbours.
const VALLEYS_PER_SET: u32 = 10;

/// Returns the founding charger at whose site `log` stands. Replacements go round the valleys, from their last chargers.
pub fn find_site(log: ChargerId) -> ChargerId {
    let Some(index) = log.0.checked_sub(LOG_COUNT) else { return log };
    ChargerId((index % VALLEY_COUNT + 1) * LOGS_PER_VALLEY - 1 - index / VALLEY_COUNT)
}

/// One quorum set per valley.
pub struct Validators(Vec<QuorumSet>);

impl Validators {
    /// Charger 0 is a member of some sets if `includes_first_charger`.
    pub fn new(includes_first_charger: bool) -> Self {
        let build_set = |valley: u32| {
            let select_member = |index: u32| {
                let (rank, offset) = (index / VALLEYS_PER_SET, index % VALLEYS_PER_SET);
                let home = (valley + VALLEY_COUNT + offset - VALLEYS_PER_SET / 2) % VALLEY_COUNT;
                let signer_index = (rank + offset * MEMBER_COUNT.div_ceil(VALLEYS_PER_SET)) % SIGNERS_PER_VALLEY;
                home * LOGS_PER_VALLEY + signer_index + u32::from(!includes_first_charger)
            };
            QuorumSet::new_flat(THRESHOLD, BTreeSet::from_iter((0..MEMBER_COUNT).map(select_member).map(ChargerId)))
        };
        Self((0..VALLEY_COUNT).map(build_set).collect())
    }

    pub fn describe_charger(charger: ChargerId) -> ChargerInfo {
        ChargerInfo {
            valley: format!("V{}", find_site(charger).0 / LOGS_PER_VALLEY),
            ..Founding::describe_charger(charger)
        }
    }

    /// Returns each valley's name and set.
    pub fn list_quorum_sets(&self) -> impl Iterator<Item = (String, QuorumSet)> {
        self.0.iter().enumerate().map(|(valley, set)| (format!("V{valley}"), set.clone()))
    }

    pub fn list_signers(&self) -> BTreeSet<ChargerId> {
        self.0.iter().flat_map(|set| &set.validators).copied().collect()
    }

    /// Returns the sets that name `signer`, each with the logs of its valley.
    pub fn list_valleys(
        &self,
        signer: ChargerId,
        log_count: u32,
    ) -> impl Iterator<Item = (&QuorumSet, impl Iterator<Item = ChargerId>)> {
        let list_logs = move |valley| {
            let replacements = (LOG_COUNT + valley..log_count).step_by(VALLEY_COUNT as usize);
            (valley * LOGS_PER_VALLEY..(valley + 1) * LOGS_PER_VALLEY).chain(replacements).map(ChargerId)
        };
        self.0.iter().zip((0..VALLEY_COUNT).map(list_logs)).filter(move |(set, _)| set.validators.contains(&signer))
    }
}

pub fn build_echo_rules(sets: &[(String, QuorumSet)]) -> Vec<(String, EchoRule)> {
    let build_rule = |set| EchoRule::with_full_tolerance(set).expect("THRESHOLD of MEMBER_COUNT admits a rule");
    sets.iter().map(|(valley, set)| (valley.clone(), build_rule(set))).collect()
}

/// Returns the tables of a charger's configuration. The first of `sets` is its default one too.
pub fn format_quorum_tables(sets: &[(String, QuorumSet)]) -> String {
    let format_table = |(name, set): (String, &QuorumSet)| {
        let names = Vec::from_iter(set.validators.iter().map(|id| format!("charger-{id}")));
        format!("[{name}]\nthreshold = {THRESHOLD}\nvalidators = {names:?}\n")
    };
    let valley_tables = sets.iter().map(|(valley, set)| (format!("valley_quorum_sets.{valley}"), set));
    [("quorum_set".to_owned(), &sets[0].1)].into_iter().chain(valley_tables).map(format_table).collect()
}
