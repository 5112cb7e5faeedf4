//! What the office has signed, folded into one state. It is rebuilt from the records, which chargers hold too, so a
//! lost data directory loses none of it.

use std::collections::{BTreeMap, HashMap};

use cowbridge_protocol::{ChargerId, DriverId, GrantKind, Openings, PrivateRecord, PublicKey, RecordNumber};

use crate::allowance::{AllowanceBalance, apply_allowance};

/// One grant, with its parts instead of its running totals.
#[derive(Clone, Debug)]
pub struct IssuedGrant {
    pub record: RecordNumber,
    pub kind: GrantKind,
    pub parts_wh: Vec<(ChargerId, u32)>,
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
    /// The opening balance plus all parts of grants, per charger.
    pub totals_wh: BTreeMap<ChargerId, u32>,
    /// What replacement grants have cancelled, per charger.
    pub replaced_wh: BTreeMap<ChargerId, i64>,
    pub grants: Vec<IssuedGrant>,
    pub is_closed: bool,
}

impl Member {
    pub fn sum_top_ups_wh(&self) -> u64 {
        let top_ups = self.grants.iter().filter(|grant| matches!(grant.kind, GrantKind::TopUp { .. }));
        top_ups.map(IssuedGrant::sum_amount_wh).sum()
    }
}

#[derive(Default)]
pub struct Registry {
    /// Records below this number have been applied.
    pub(crate) record_count: u64,
    pub(crate) members: BTreeMap<DriverId, Member>,
    /// Every key ever enrolled.
    pub(crate) keys: HashMap<PublicKey, DriverId>,
    /// Per charger, the drivers with a total there.
    pub(crate) grantees: BTreeMap<ChargerId, Vec<DriverId>>,
    /// The driver, and the index into their grants.
    pub(crate) references: HashMap<[u8; 8], (DriverId, usize)>,
    pub(crate) allowances: BTreeMap<ChargerId, AllowanceBalance>,
}

impl Registry {
    pub(crate) fn new(openings: &Openings) -> Self {
        let mut registry = Self::default();
        for (driver, member) in (0..).zip(&openings.0) {
            let totals_wh = member.openings.iter().map(|opening| (opening.charger, opening.amount_wh)).collect();
            registry.members.insert(driver, Member { key: Some(member.key), totals_wh, ..Member::default() });
            registry.keys.insert(member.key, driver);
            for opening in &member.openings {
                registry.grantees.entry(opening.charger).or_default().push(driver);
            }
        }
        registry
    }

    pub fn list_members(&self) -> &BTreeMap<DriverId, Member> {
        &self.members
    }

    /// Returns the driver whose current key is `key`.
    pub fn find_driver(&self, key: &PublicKey) -> Option<DriverId> {
        self.keys.get(key).copied().filter(|&driver| self.members[&driver].key == Some(*key))
    }

    /// Applies the next record. `private_record` is `None` for a public one.
    pub(crate) fn apply(&mut self, private_record: Option<PrivateRecord>) {
        let record = self.record_count;
        self.record_count += 1;
        match private_record {
            Some(PrivateRecord::DriverKey { driver, key }) => {
                let member = self.members.entry(driver).or_default();
                (member.key, member.key_record) = (key, Some(record));
                self.keys.extend(key.map(|key| (key, driver)));
            }
            Some(PrivateRecord::Grant(grant)) => {
                let member = self.members.entry(grant.driver).or_default();
                let raise_total = |&(charger, total_wh)| {
                    let previous_wh = member.totals_wh.insert(charger, total_wh).unwrap_or_else(|| {
                        self.grantees.entry(charger).or_default().push(grant.driver);
                        0
                    });
                    (charger, total_wh - previous_wh)
                };
                let parts_wh = grant.totals_wh.iter().map(raise_total).collect();
                let issued = IssuedGrant { record, kind: grant.kind, parts_wh };
                match issued.kind {
                    GrantKind::TopUp { reference } => {
                        self.references.insert(reference, (grant.driver, member.grants.len()));
                    }
                    GrantKind::Replacement { stranded_at } => {
                        *member.replaced_wh.entry(stranded_at).or_default() += issued.sum_amount_wh() as i64;
                    }
                }
                member.grants.push(issued);
            }
            Some(PrivateRecord::CloseAccount { driver }) => self.members.entry(driver).or_default().is_closed = true,
            Some(PrivateRecord::Allowance(allowance)) => apply_allowance(&mut self.allowances, &allowance),
            None => {}
        }
    }
}
