//! The repayments that a wallet hands to a charger before its own purchase, so that they free the cap for it.
//!
//! Gossip brings the same records, but only after the sale. The phone also relays them, so each answer starts their
//! spread once more. A notification is a signed record, so it needs no trust in the wallet.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{AllowanceNotification, ChargerId, RecordNumber};

use crate::early_repayments::find_low_headroom_wh;
use crate::nearby_chargers::{MAX_HOME_VALLEY_COUNT, rank_funded_valleys};
use crate::{Member, Office};

/// About 20 kB of an answer.
const MAX_RECORD_COUNT: usize = 128;
/// Gossip has spread most older top-ups.
const MAX_TOP_UP_AGE_S: u64 = 10 * 86_400;

/// Returns the grants that repay other drivers' advances in the valleys where `member` has had most credit, and that
/// the creditors' logs have not deposited. The chargers with the least free cap come first.
pub(crate) fn list_repayment_notifications(office: &Office, member: &Member) -> Vec<AllowanceNotification> {
    if office.registry.allowances.is_empty() {
        return Vec::new();
    }
    let directory = office.node.get_replica().get_directory();
    let (valleys, ranking) = (directory.get_valleys(), rank_funded_valleys(directory, member));
    let chargers = ranking.iter().take(MAX_HOME_VALLEY_COUNT).flat_map(|&valley| &valleys.get_valley(valley).logs);
    let creditors =
        BTreeSet::from_iter(chargers.clone().filter_map(|&id| Some((find_low_headroom_wh(office, id)?, id))));
    let pending =
        creditors.iter().flat_map(|&(_, id)| list_pending_repayments(office, id).map(move |record| (record, id)));
    // Without internet, a top-up declares an advance days before its entry reaches the office.
    let chargers = chargers.filter(|_| !creditors.is_empty() && member.reserve_terms.is_none());
    let recent = chargers.flat_map(|&id| list_recent_top_ups(office, member, id).map(move |record| (record, id)));
    let mut chargers_by_record = BTreeMap::<_, Vec<_>>::new();
    for (record, charger) in pending.chain(recent) {
        if chargers_by_record.len() == MAX_RECORD_COUNT {
            break;
        }
        let chargers = chargers_by_record.entry(record).or_default();
        chargers.extend((!chargers.contains(&charger)).then_some(charger));
    }
    let build_notification = |(number, chargers): (_, Vec<_>)| {
        Some(AllowanceNotification { record: office.read_signed_record(number)?, chargers: chargers.into() })
    };
    chargers_by_record.into_iter().filter_map(build_notification).collect()
}

/// Lists, for each debtor of `charger`, the latest grant that names it, unless the checked log has deposited that.
fn list_pending_repayments(office: &Office, charger: ChargerId) -> impl Iterator<Item = RecordNumber> {
    let states = office.node.get_replica().get_checked_state(charger).into_iter();
    states.flat_map(move |state| {
        state.get_advances().list_debts().filter_map(move |(driver, _)| {
            let member = office.registry.members.get(&driver)?;
            let deposited_wh = state.get_resident_account(state.find_account(driver)?)?.deposited_wh;
            member.totals_wh.get(&charger).filter(|&&total_wh| total_wh > deposited_wh)?;
            let mut grants = member.grants.iter().rev();
            Some(grants.find(|grant| grant.parts_wh.iter().any(|part| part.0 == charger))?.record)
        })
    })
}

/// Lists the last top-ups with a part at `charger` that are about as new as the last grant of `member`.
fn list_recent_top_ups(office: &Office, member: &Member, charger: ChargerId) -> impl Iterator<Item = RecordNumber> {
    let last_time = member.grants.last().and_then(|grant| grant.time);
    office.registry.recent_top_ups.get(&charger).into_iter().flatten().copied().filter(move |&record| {
        let time = office.registry.find_grant(record).and_then(|(_, grant)| grant.time);
        time.zip(last_time).is_some_and(|(time, last_time)| time.abs_diff(last_time) <= MAX_TOP_UP_AGE_S)
    })
}
