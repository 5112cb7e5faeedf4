//! Signs the close of a period: each log's length and hash, the base rates, and each host's payout.

use std::collections::{BTreeMap, HashMap};

use cowbridge_node::Node;
use cowbridge_office::OfficeError;
use cowbridge_payout_audit::{BaseRate, Figures, MerkleTree, PeriodClose, Share};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, Signable, Signed};
use serde::Deserialize;
use serde_bytes::ByteBuf;

use crate::{Currency, Prices, Result, Treasury};

/// A row of `host_payouts` or `host_statement_payouts`.
#[derive(Deserialize)]
pub(crate) struct PayoutRow {
    pub charger: ChargerId,
    pub payee: Option<String>,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Clone, Copy)]
pub struct PeriodCloses<'a> {
    treasury: &'a Treasury,
}

impl<'a> PeriodCloses<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(crate) fn find_close(self, period: u32) -> Result<Option<Signed<PeriodClose>>> {
        let row = self.treasury.find_row::<(ByteBuf,)>("SELECT bytes FROM period_closes WHERE period = ?", [period])?;
        Ok(row.map(|(bytes,)| decode(&bytes)).transpose()?)
    }

    /// In the order of the Merkle tree's leaves.
    pub(crate) fn list_shares(self, period: u32) -> Result<Vec<Share>> {
        let sql = "SELECT bytes FROM period_shares WHERE period = ? ORDER BY leaf_index";
        self.treasury.query_rows::<(ByteBuf,)>(sql, [period])?.iter().map(|(bytes,)| Ok(decode(bytes)?)).collect()
    }

    pub(crate) fn list_base_rates(self) -> Result<Vec<BaseRate>> {
        self.treasury.query_rows("SELECT * FROM tariffs ORDER BY id", [])
    }

    pub(crate) fn list_payout_rows(self, period: u32) -> Result<Vec<PayoutRow>> {
        self.treasury.query_rows("SELECT * FROM host_payouts WHERE period = ?", [period])
    }

    /// Returns where the first signed period starts in a log: after the last final payment of the unsigned periods.
    fn find_first_start(self, charger: ChargerId, period: u32, length: u32) -> Result<u32> {
        let sql = "SELECT sequence + 1 FROM sessions NOT INDEXED WHERE charger = ?1 AND period < ?2 AND sequence < ?3
                   AND sequence NOT IN (SELECT sequence FROM late_sales WHERE charger = ?1) ORDER BY sequence DESC LIMIT 1";
        Ok(self.treasury.find_row(sql, (charger, period, length))?.unwrap_or(0))
    }

    fn build_shares(self, node: &Node, period: u32, time: i64) -> Result<Vec<Share>> {
        let previous_shares = self.list_shares(period - 1)?;
        let previous_lengths = HashMap::<_, _>::from_iter(previous_shares.iter().map(|it| (it.charger, it.length)));
        let mut payouts = BTreeMap::<ChargerId, BTreeMap<Option<String>, Figures>>::new();
        for PayoutRow { charger, payee, figures } in self.list_payout_rows(period)? {
            payouts.entry(charger).or_default().insert(payee, figures);
        }
        let sql = "SELECT charger, payee, coalesce(length, 0) FROM chargers LEFT JOIN sites USING (name)
                   LEFT JOIN cursors USING (charger) ORDER BY charger";
        let (replica, mut shares) = (node.get_replica(), Vec::new());
        for (charger, host, length) in self.treasury.query_rows::<(ChargerId, Option<String>, u32)>(sql, [])? {
            let hash = match length {
                0 => replica.get_directory().compute_initial_hash(charger),
                _ => replica.get_hash(charger, length).ok_or(OfficeError::LedgerIncomplete { log_count: 1 })?,
            };
            let start_length = match previous_lengths.get(&charger) {
                Some(&previous_length) => previous_length,
                None if period == 1 => 0,
                None => self.find_first_start(charger, period, length)?,
            };
            let hosts = payouts.remove(&charger).unwrap_or_else(|| BTreeMap::from([(host, Figures::default())]));
            let host_count = hosts.len() as u32;
            shares.extend(hosts.into_iter().map(|(payee, figures)| {
                let salt = node.get_identity().secret_key.derive("period share salt", &(period, time, charger, &payee));
                Share { salt, charger, payee, host_count, start_length, length, hash, figures }
            }));
        }
        Ok(shares)
    }

    /// Call it in the transaction that has closed `period` at `close_time`, so that no signature outlasts a rollback.
    pub fn sign_close(self, node: &Node, period: u32, close_time: i64) -> Result<()> {
        let (identity, shares) = (node.get_identity(), self.build_shares(node, period, close_time)?);
        for (leaf_index, share) in (0_u32..).zip(&shares) {
            self.treasury.execute("INSERT INTO period_shares VALUES (?, ?, ?)", (period, leaf_index, encode(share)))?;
        }
        let Currency { code: currency_code, decimal_places } = Prices::new(self.treasury).get_currency()?;
        let close = PeriodClose {
            period,
            close_time,
            previous_digest: self.find_close(period - 1)?.map(|close| close.value.compute_digest(&identity.network)),
            currency_code,
            decimal_places,
            base_rates: self.list_base_rates()?,
            share_count: shares.len() as u32,
            share_root: MerkleTree::new(shares.iter().map(Share::compute_hash).collect()).get_root(),
        };
        let bytes = encode(&identity.secret_key.sign(&identity.network, close));
        self.treasury.execute("INSERT INTO period_closes VALUES (?, ?)", (period, bytes)).map(drop)
    }
}
