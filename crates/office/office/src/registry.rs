//! What the office has signed, folded into one state. It is rebuilt from the records, which chargers hold too, so a
//! lost data directory loses none of it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cowbridge_protocol::{
    AllowanceBudget, ChargerId, DriverId, Grant, GrantKind, GrantValue, MAX_AMOUNT_WH, Openings, PrivateRecord,
    PublicKey, RecordNumber, RoadDeclaration, ValidatorPolicyChange,
};
use cowbridge_sync::RecordSet;

use crate::FORGIVENESS_GRANT;
use crate::allowance::{AllowanceHistory, apply_allowance};
use crate::reserves::ReserveTerms;
use crate::settlement::IssuedRecall;

const MAX_RECENT_TOP_UP_COUNT: usize = 8;

/// One grant, with its parts instead of its running totals.
#[derive(Clone, Debug)]
pub struct IssuedGrant {
    pub record: RecordNumber,
    pub kind: GrantKind,
    pub parts_wh: Vec<(ChargerId, u32)>,
    /// When it was signed. Release 0.1.0 did not record that.
    pub time: Option<i64>,
    /// For a top-up. Releases up to 0.4.0 did not record that.
    pub value: Option<GrantValue>,
    /// For a grant from the reserve that a wallet has requested: [`ReserveTerms::drawn_wh`].
    pub(crate) drawn_wh: Option<i64>,
}

impl IssuedGrant {
    pub fn sum_amount_wh(&self) -> u64 {
        self.parts_wh.iter().map(|&(_, amount_wh)| u64::from(amount_wh)).sum()
    }
}

#[derive(Clone, Debug, Default)]
pub struct Member {
    /// `None` while the account is blocked.
    pub key: Option<PublicKey>,
    pub key_record: Option<RecordNumber>,
    /// Every record that has enrolled or revoked a key.
    pub(crate) key_records: BTreeMap<RecordNumber, Option<PublicKey>>,
    /// The key records that the wallet itself has asked for.
    rotations: BTreeMap<RecordNumber, PublicKey>,
    /// The keys of `rotations` that a clerk has confirmed.
    confirmed_keys: Vec<PublicKey>,
    /// The sum of the grants of kind [`FORGIVENESS_GRANT`].
    pub(crate) forgiveness_wh: i64,
    pub(crate) recalls: BTreeMap<ChargerId, IssuedRecall>,
    /// The newest grant that states any.
    pub(crate) reserve_terms: Option<(RecordNumber, ReserveTerms)>,
    /// The greatest [`ReserveTerms::drawn_wh`].
    pub(crate) stated_drawn_wh: i64,
    /// The opening balance plus all parts of grants, per charger.
    pub totals_wh: BTreeMap<ChargerId, u32>,
    /// What replacement grants have cancelled, per charger.
    pub replaced_wh: BTreeMap<ChargerId, i64>,
    /// The part of `totals_wh` that comes from grants which the office has lost, and which later totals include.
    missing_wh: BTreeMap<ChargerId, u32>,
    /// In ascending order of record number.
    pub grants: Vec<IssuedGrant>,
    pub is_closed: bool,
}

impl Member {
    /// Returns the opening balance plus the parts of `grants` at `charger`.
    fn sum_parts_wh(&self, charger: ChargerId) -> u32 {
        self.totals_wh.get(&charger).unwrap_or(&0) - self.missing_wh.get(&charger).unwrap_or(&0)
    }

    /// Returns the later key records that state another key than `key_record`, which is `None` for a founder's first
    /// key.
    pub(crate) fn list_revocations(
        &self,
        key_record: Option<RecordNumber>,
    ) -> impl Iterator<Item = (RecordNumber, Option<PublicKey>)> {
        let key = key_record.and_then(|record| self.key_records.get(&record).copied());
        let records = self.key_records.iter().map(|(&record, &key)| (record, key));
        records.filter(move |&(record, later_key)| Some(record) > key_record && Some(later_key) != key)
    }

    /// Returns the first block or replacement by a clerk after `key_record`.
    pub(crate) fn find_decision(&self, key_record: Option<RecordNumber>) -> Option<RecordNumber> {
        self.list_revocations(key_record)
            .map(|(record, _)| record)
            .find(|&record| !self.is_unconfirmed_rotation(record))
    }

    pub(crate) fn is_unconfirmed_rotation(&self, record: RecordNumber) -> bool {
        self.rotations.get(&record).is_some_and(|key| !self.confirmed_keys.contains(key))
    }

    pub fn sum_missing_wh(&self) -> u64 {
        self.missing_wh.values().copied().map(u64::from).sum()
    }

    pub fn sum_top_ups_wh(&self) -> u64 {
        let top_ups = self.grants.iter().filter(|grant| matches!(grant.kind, GrantKind::TopUp { .. }));
        top_ups.map(IssuedGrant::sum_amount_wh).sum()
    }
}

/// A record as the office reads it. The fields from `time` on are from its metadata.
pub(crate) struct ReadRecord {
    pub number: RecordNumber,
    /// `None` for a public record.
    pub content: Option<PrivateRecord>,
    pub time: Option<i64>,
    pub parts_wh: Option<Vec<u32>>,
    pub is_rotation: bool,
    pub value: Option<GrantValue>,
    pub reserve_terms: Option<ReserveTerms>,
}

fn find_driver(record: &PrivateRecord) -> Option<DriverId> {
    use PrivateRecord::{CloseAccount, ConfirmKey, DriverKey};
    match record {
        DriverKey { driver, .. } | ConfirmKey { driver, .. } | CloseAccount { driver } => Some(*driver),
        PrivateRecord::Grant(grant) => Some(grant.driver),
        PrivateRecord::Recall(recall) => Some(recall.driver),
        _ => None,
    }
}

/// Apart from `public_record_times` and `changed_drivers`, its state does not depend on the order in which records
/// arrive.
#[derive(Default)]
pub struct Registry {
    /// The applied and the deferred records.
    pub(crate) received: RecordSet,
    applied: Vec<RecordNumber>,
    /// The driver of each record that has changed a member, in the order of their arrival. The list only grows.
    pub(crate) changed_drivers: Vec<DriverId>,
    /// Grants of release 0.1.0 behind a missing record. They state only totals, so their parts are not known yet.
    deferred: BTreeMap<RecordNumber, Grant>,
    grant_owners: HashMap<RecordNumber, DriverId>,
    /// The greatest total that any one record states, where that is less than the sum of all parts.
    pub(crate) understated_totals_wh: BTreeMap<(DriverId, ChargerId), u32>,
    pub(crate) members: BTreeMap<DriverId, Member>,
    /// Every key ever enrolled.
    pub(crate) keys: HashMap<PublicKey, DriverId>,
    /// The chargers whose keys have left the office. Releases before 0.3.0 did not record that.
    pub(crate) key_issue_times: BTreeMap<ChargerId, i64>,
    /// The charger that each machine has become, by the key of its request.
    pub(crate) installed_machines: BTreeMap<[u8; 32], ChargerId>,
    pub(crate) stolen_chargers: BTreeSet<ChargerId>,
    pub(crate) host_records: Vec<(RecordNumber, ChargerId)>,
    /// A public record has no time. That of the private record that was applied before it stands in.
    pub(crate) public_record_times: BTreeMap<RecordNumber, i64>,
    last_record_time: Option<i64>,
    /// The newest one.
    pub(crate) are_plans_automatic: Option<(RecordNumber, bool)>,
    pub(crate) valley_tolerance: Option<(RecordNumber, u8)>,
    /// The newest one for each name.
    pub(crate) roads: BTreeMap<String, (RecordNumber, RoadDeclaration)>,
    /// Per charger, the drivers with a total there.
    pub(crate) grantees: BTreeMap<ChargerId, Vec<DriverId>>,
    /// Per charger, the last top-ups with a part there.
    pub(crate) recent_top_ups: BTreeMap<ChargerId, BTreeSet<RecordNumber>>,
    /// The first applied grant for each payment.
    pub(crate) references: HashMap<[u8; 8], RecordNumber>,
    pub(crate) allowances: BTreeMap<ChargerId, AllowanceHistory>,
    /// The newest one.
    pub(crate) allowance_budget: Option<(RecordNumber, Option<AllowanceBudget>)>,
    pub(crate) vouchers: crate::vouchers::VoucherRegistry,
    /// The newest repayment policy, and its `reserve_percent`.
    repayment_policy: Option<(RecordNumber, u8)>,
}

impl Registry {
    pub(crate) fn new(openings: &Openings) -> Self {
        let mut registry = Self::default();
        for (driver, member) in DriverId::enumerate(&openings.0) {
            let totals_wh = member.openings.iter().map(|opening| (opening.charger, opening.amount_wh)).collect();
            registry.members.insert(driver, Member { key: Some(member.key), totals_wh, ..Member::default() });
            registry.keys.insert(member.key, driver);
            for opening in &member.openings {
                registry.grantees.entry(opening.charger).or_default().push(driver);
            }
        }
        registry
    }

    /// Adds a driver whom only a redemption has introduced. Their `key` is in no index, so it opens no account at the
    /// office.
    pub(crate) fn add_guest(&mut self, driver: DriverId, key: PublicKey) {
        self.members.entry(driver).or_insert_with(|| {
            self.changed_drivers.push(driver);
            Member { key: Some(key), ..Member::default() }
        });
    }

    pub fn list_members(&self) -> &BTreeMap<DriverId, Member> {
        &self.members
    }

    pub fn is_stolen(&self, charger: ChargerId) -> bool {
        self.stolen_chargers.contains(&charger)
    }

    /// Returns the share of each top-up that stays in the driver's reserve.
    pub fn get_reserve_percent(&self) -> u8 {
        self.repayment_policy.map_or(0, |(_, reserve_percent)| reserve_percent)
    }

    /// Returns the driver whose current key is `key`.
    pub fn find_driver(&self, key: &PublicKey) -> Option<DriverId> {
        self.keys.get(key).copied().filter(|&driver| self.members[&driver].key == Some(*key))
    }

    /// Returns the driver who has or has had `key`.
    pub fn find_key_owner(&self, key: &PublicKey) -> Option<DriverId> {
        self.keys.get(key).copied()
    }

    /// Returns the records in the order in which this process has applied them. The list only grows.
    pub fn list_applied_records(&self) -> &[RecordNumber] {
        &self.applied
    }

    pub fn find_grant(&self, number: RecordNumber) -> Option<(DriverId, &IssuedGrant)> {
        let driver = *self.grant_owners.get(&number)?;
        let grants = &self.members[&driver].grants;
        Some((driver, &grants[grants.partition_point(|grant| grant.record < number)]))
    }

    fn apply_policy_change(&mut self, number: RecordNumber, change: ValidatorPolicyChange) {
        self.are_plans_automatic = self.are_plans_automatic.max(Some(number).zip(change.is_automatic));
        self.valley_tolerance = self.valley_tolerance.max(Some(number).zip(change.valley_tolerance));
    }

    /// Applies a record that is not in `received`.
    pub(crate) fn apply(&mut self, record: ReadRecord) {
        let ReadRecord { number, content, time, parts_wh, is_rotation, value, reserve_terms } = record;
        self.received.insert(number..number + 1);
        self.last_record_time = time.or(self.last_record_time);
        self.public_record_times.extend(self.last_record_time.filter(|_| content.is_none()).map(|time| (number, time)));
        self.changed_drivers.extend(content.as_ref().and_then(find_driver));
        match content {
            Some(PrivateRecord::DriverKey { driver, key }) => {
                let member = self.members.entry(driver).or_default();
                member.key_records.insert(number, key);
                member.rotations.extend(key.filter(|_| is_rotation).map(|key| (number, key)));
                if member.key_record < Some(number) {
                    (member.key, member.key_record) = (key, Some(number));
                }
                self.keys.extend(key.map(|key| (key, driver)));
            }
            Some(PrivateRecord::ConfirmKey { driver, key }) => {
                self.members.entry(driver).or_default().confirmed_keys.push(key)
            }
            Some(PrivateRecord::ChangeHost { charger, .. }) => self.host_records.push((number, charger)),
            Some(PrivateRecord::Grant(grant)) => match parts_wh {
                Some(_) if grant.kind == GrantKind::Correction => self.note_totals(&grant),
                Some(parts_wh) => self.apply_grant(number, grant, parts_wh, time, value, reserve_terms),
                None => {
                    self.note_totals(&grant);
                    self.deferred.insert(number, grant);
                }
            },
            Some(PrivateRecord::Recall(recall)) => {
                let recalls = &mut self.members.entry(recall.driver).or_default().recalls;
                for (charger, limit_wh) in recall.limits_wh {
                    let issued = IssuedRecall { record: number, limit_wh, minute: recall.minute };
                    recalls.entry(charger).and_modify(|newest| *newest = issued.max(*newest)).or_insert(issued);
                }
            }
            Some(PrivateRecord::RepaymentPolicy { reserve_percent }) => {
                self.repayment_policy = self.repayment_policy.max(Some((number, reserve_percent)));
            }
            Some(PrivateRecord::AllowanceBudget(budget)) => {
                self.allowance_budget = self.allowance_budget.max(Some((number, budget)))
            }
            Some(PrivateRecord::CloseAccount { driver }) => self.members.entry(driver).or_default().is_closed = true,
            Some(PrivateRecord::IssueKey { charger, machine_key }) => {
                self.key_issue_times.insert(charger, time.unwrap_or(0));
                self.installed_machines.insert(machine_key, charger);
            }
            Some(PrivateRecord::ReportTheft { charger }) => _ = self.stolen_chargers.insert(charger),
            Some(PrivateRecord::ValidatorPolicy(policy)) => self.apply_policy_change(number, policy.into()),
            Some(PrivateRecord::ChangeValidatorPolicy(change)) => self.apply_policy_change(number, change),
            Some(PrivateRecord::DeclareRoad(road)) => {
                if self.roads.get(&road.name).is_none_or(|newest| newest.0 < number) {
                    self.roads.insert(road.name.clone(), (number, road));
                }
            }
            Some(PrivateRecord::VoucherPage(page)) => _ = self.vouchers.pages.insert(number, page),
            Some(PrivateRecord::VoucherBlock(block)) => self.vouchers.blocked.extend(block.hashes),
            Some(PrivateRecord::Allowance(allowance)) => apply_allowance(&mut self.allowances, number, &allowance),
            Some(PrivateRecord::WriteOff { .. } | PrivateRecord::BackupWatermark(_)) | None => {}
        }
        if !self.deferred.contains_key(&number) {
            self.applied.push(number);
        }
        self.apply_deferred_grants();
    }

    fn apply_deferred_grants(&mut self) {
        while let Some(first) = self.deferred.first_entry()
            && self.received.get(&0).is_some_and(|run| run.contains(first.key()))
        {
            let (number, grant) = first.remove_entry();
            self.changed_drivers.push(grant.driver);
            let member = self.members.entry(grant.driver).or_default();
            let compute_part = |&(charger, total_wh): &(ChargerId, u32)| {
                let later_grants = member.grants.iter().rev().take_while(|later| later.record > number);
                let later_parts = later_grants.flat_map(|later| &later.parts_wh).filter(|part| part.0 == charger);
                let earlier_wh = member.sum_parts_wh(charger) - later_parts.map(|part| part.1).sum::<u32>();
                total_wh.saturating_sub(earlier_wh)
            };
            let parts_wh = grant.totals_wh.iter().map(compute_part).collect();
            self.apply_grant(number, grant, parts_wh, None, None, None);
            self.applied.push(number);
        }
    }

    fn apply_grant(
        &mut self,
        record: RecordNumber,
        grant: Grant,
        mut parts_wh: Vec<u32>,
        time: Option<i64>,
        value: Option<GrantValue>,
        reserve_terms: Option<ReserveTerms>,
    ) {
        let Grant { driver, kind, totals_wh } = grant;
        let drawn_wh = reserve_terms.filter(|_| kind == GrantKind::Settlement).map(|terms| terms.drawn_wh);
        if let Some(terms) = reserve_terms {
            let member = self.members.entry(driver).or_default();
            // Two copies of the office that have answered the same request have signed the same totals.
            let is_same = |other: &IssuedGrant| {
                let parts = totals_wh.iter().zip(&parts_wh).map(|(&(charger, _), &part_wh)| (charger, part_wh));
                other.drawn_wh == drawn_wh && other.parts_wh.iter().copied().eq(parts)
            };
            if drawn_wh.is_some_and(|it| it <= member.stated_drawn_wh) && member.grants.iter().rev().any(is_same) {
                parts_wh.fill(0);
            }
            member.stated_drawn_wh = member.stated_drawn_wh.max(terms.drawn_wh);
            member.reserve_terms =
                member.reserve_terms.filter(|&(newest, _)| newest > record).or(Some((record, terms)));
        }
        let add_part = |((charger, total_wh), part_wh)| {
            self.raise_total(driver, charger, part_wh, total_wh);
            (charger, part_wh)
        };
        let parts_wh = totals_wh.into_iter().zip(parts_wh).map(add_part).collect();
        let issued = IssuedGrant { record, kind, parts_wh, time, value, drawn_wh };
        let member = self.members.entry(driver).or_default();
        if issued.kind == FORGIVENESS_GRANT {
            member.forgiveness_wh += issued.sum_amount_wh() as i64;
        } else if let GrantKind::TopUp { reference } = issued.kind {
            self.references.entry(reference).or_insert(record);
            for &(charger, _) in &issued.parts_wh {
                let records = self.recent_top_ups.entry(charger).or_default();
                records.insert(record);
                if records.len() > MAX_RECENT_TOP_UP_COUNT {
                    records.pop_first();
                }
            }
        }
        if let Some(source) = issued.kind.get_source() {
            *member.replaced_wh.entry(source).or_default() += issued.sum_amount_wh() as i64;
        }
        member.grants.insert(member.grants.partition_point(|grant| grant.record < record), issued);
        self.grant_owners.insert(record, driver);
    }

    fn note_totals(&mut self, grant: &Grant) {
        grant.totals_wh.iter().for_each(|&(charger, total_wh)| self.raise_total(grant.driver, charger, 0, total_wh));
    }

    /// The sum of the known parts and the greatest stated total are both lower bounds on what has been granted. The
    /// member's total is the greater one.
    fn raise_total(&mut self, driver: DriverId, charger: ChargerId, part_wh: u32, stated_wh: u32) {
        let member = self.members.entry(driver).or_default();
        let sum_wh = member.sum_parts_wh(charger).saturating_add(part_wh).min(MAX_AMOUNT_WH);
        let total_wh = member.totals_wh.entry(charger).or_insert_with(|| {
            self.grantees.entry(charger).or_default().push(driver);
            0
        });
        let stated_wh = stated_wh.max(self.understated_totals_wh.remove(&(driver, charger)).unwrap_or(*total_wh));
        *total_wh = sum_wh.max(stated_wh);
        member.missing_wh.remove(&charger);
        if sum_wh < stated_wh {
            member.missing_wh.insert(charger, stated_wh - sum_wh);
        } else if stated_wh < sum_wh {
            self.understated_totals_wh.insert((driver, charger), stated_wh);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_grants_get_their_parts_in_any_order_of_arrival() {
        // The last grant has metadata, and its office lacked record 1.
        let grants = [(0, 100, None), (1, 300, None), (1 << 44, 500, Some(vec![400]))];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let mut registry = Registry::default();
            for (number, total_wh, parts_wh) in order.map(|index| grants[index].clone()) {
                let grant = Grant {
                    driver: DriverId(0),
                    kind: GrantKind::TopUp { reference: [0; 8] },
                    totals_wh: vec![(ChargerId(7), total_wh)],
                };
                registry.apply(ReadRecord {
                    number,
                    content: Some(PrivateRecord::Grant(grant)),
                    time: None,
                    parts_wh,
                    is_rotation: false,
                    value: None,
                    reserve_terms: None,
                });
            }
            let member = &registry.members[&DriverId(0)];
            assert!(member.grants.iter().map(IssuedGrant::sum_amount_wh).eq([100, 200, 400]), "order={order:?}");
            assert_eq!(
                (member.totals_wh[&ChargerId(7)], registry.understated_totals_wh[&(DriverId(0), ChargerId(7))]),
                (700, 500),
                "order={order:?}"
            );
        }
    }
}
