//! The CSV form of each row type.

use std::io;

use cowbridge_ids::ChargerId;
use cowbridge_scenario::{Identifiers, Scenario, parse_seconds};
use cowbridge_tables::{Cell, OrEmpty, Row, TableError, TableWriter};

use super::{
    AbandonedLog, Allowance, Balance, ChargerCost, Conviction, Difference, Finality, Grant, GrantKind, LateLength,
    LedgerRow, LogEnd, Outcome, PlugIn, Progress, Receipt, Replica, Update, UpdateKind,
};

/// Keeps sums over any file that fits in memory within `i64`.
const MAX_ENERGY_WH: i64 = 1 << 36;

pub trait RecordRow: Send + Sized + Sync {
    const FILE_NAME: &str;
    const COLUMNS: &[&str];
    /// Written after `COLUMNS`. A file may lack them.
    const OPTIONAL_COLUMNS: &[&str] = &[];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()>;
    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError>;
}

/// Maps a record's identifiers to the scenario's indexes.
pub struct Resolver {
    chargers: Identifiers,
    drivers: Identifiers,
}

impl Resolver {
    pub fn new(scenario: &Scenario) -> Self {
        let drivers = scenario.driver_ids.iter().map(String::as_str).collect();
        Self { chargers: Identifiers::from_chargers(&scenario.chargers), drivers }
    }

    fn parse_charger(&self, cell: Cell) -> Result<ChargerId, TableError> {
        self.chargers.resolve_cell(cell, "the scenario's chargers").map(ChargerId)
    }

    fn parse_driver(&self, cell: Cell) -> Result<u32, TableError> {
        self.drivers.resolve_cell(cell, "the scenario's drivers")
    }
}

fn parse_hash<Bytes: hex::FromHex>(cell: Cell) -> Result<Bytes, TableError> {
    let reject = |_| cell.reject(format!("is not {} hexadecimal digits", 2 * size_of::<Bytes>()));
    Bytes::from_hex(cell.require_text()?).map_err(reject)
}

fn parse_energy(cell: Cell) -> Result<i64, TableError> {
    Some(cell.parse_integer()?)
        .filter(|energy_wh| (-MAX_ENERGY_WH..=MAX_ENERGY_WH).contains(energy_wh))
        .ok_or_else(|| cell.reject(format!("exceeds the limit of {MAX_ENERGY_WH} Wh")))
}

fn parse_or_zero<T: Default + TryFrom<i128>>(cell: Cell) -> Result<T, TableError> {
    Ok(cell.parse_optional(Cell::parse_integer)?.unwrap_or_default())
}

impl RecordRow for PlugIn {
    const FILE_NAME: &str = "plug_ins.csv";
    const COLUMNS: &[&str] = &[
        "time",
        "driver_id",
        "charger_id",
        "outcome",
        "sequence",
        "entry_hash",
        "paid_wh",
        "delivered_wh",
        "bytes_up",
        "bytes_down",
        "round_trips",
        "receipt_ms",
    ];
    const OPTIONAL_COLUMNS: &[&str] = &["is_cut"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let receipt = self.get_receipt();
        writer.write_row(&[
            &self.time,
            &scenario.get_driver_id(self.driver),
            &scenario.get_charger_id(self.charger),
            &self.outcome.get_name(),
            &OrEmpty(receipt.map(|receipt| receipt.sequence)),
            &OrEmpty(receipt.map(|receipt| hex::encode(receipt.entry_hash))),
            &receipt.map_or(0, |receipt| receipt.paid_wh),
            &self.delivered_wh,
            &self.bytes_up,
            &self.bytes_down,
            &self.round_trips,
            &OrEmpty(receipt.map(|receipt| format!("{:.3}", receipt.receipt_ms))),
            &u8::from(self.is_cut),
        ])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        let cell = row.get_cell("outcome");
        let outcome = match cell.require_text()?.to_ascii_lowercase().as_str() {
            "receipt" => Outcome::Receipt(Receipt {
                sequence: row.get_cell("sequence").parse_integer()?,
                entry_hash: parse_hash(row.get_cell("entry_hash"))?,
                paid_wh: row.get_cell("paid_wh").parse_integer()?,
                receipt_ms: row.get_cell("receipt_ms").parse_float()?,
            }),
            "refused" => Outcome::Refused,
            "synced" => Outcome::Synced,
            "failed" => Outcome::Failed,
            _ => return Err(cell.reject("is not one of receipt, refused, synced, failed")),
        };
        Ok(Self {
            time: parse_seconds(row.get_cell("time"))?,
            driver: resolver.parse_driver(row.get_cell("driver_id"))?,
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            outcome,
            delivered_wh: parse_or_zero(row.get_cell("delivered_wh"))?,
            bytes_up: parse_or_zero(row.get_cell("bytes_up"))?,
            bytes_down: parse_or_zero(row.get_cell("bytes_down"))?,
            round_trips: parse_or_zero(row.get_cell("round_trips"))?,
            is_cut: parse_or_zero::<u8>(row.get_cell("is_cut"))? > 0,
        })
    }
}

impl RecordRow for Grant {
    const FILE_NAME: &str = "grants.csv";
    const COLUMNS: &[&str] = &["time", "driver_id", "amount_wh", "kind"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let kind = match self.kind {
            GrantKind::Topup => "topup",
            GrantKind::Voucher => "voucher",
            GrantKind::Replacement => "replacement",
        };
        writer.write_row(&[&self.time, &scenario.get_driver_id(self.driver), &self.amount_wh, &kind])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        let (kind, amount) = (row.get_cell("kind"), row.get_cell("amount_wh"));
        Ok(Self {
            time: parse_seconds(row.get_cell("time"))?,
            driver: resolver.parse_driver(row.get_cell("driver_id"))?,
            amount_wh: parse_energy(amount)?.try_into().map_err(|_| amount.reject("is negative"))?,
            kind: match kind.require_text()?.to_ascii_lowercase().as_str() {
                "topup" => GrantKind::Topup,
                "voucher" => GrantKind::Voucher,
                "replacement" => GrantKind::Replacement,
                _ => return Err(kind.reject("is not one of topup, voucher, replacement")),
            },
        })
    }
}

impl RecordRow for Allowance {
    const FILE_NAME: &str = "allowances.csv";
    const COLUMNS: &[&str] = &["charger_id", "cap_wh", "driver_limit_wh"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        writer.write_row(&[&scenario.get_charger_id(self.charger), &self.cap_wh, &self.driver_limit_wh])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            cap_wh: row.get_cell("cap_wh").parse_integer()?,
            driver_limit_wh: row.get_cell("driver_limit_wh").parse_integer()?,
        })
    }
}

impl RecordRow for LedgerRow {
    const FILE_NAME: &str = "ledger.csv";
    const COLUMNS: &[&str] = &["charger_id", "sequence", "entry_hash", "operation", "driver_id", "debit_wh"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let (charger, hash) = (scenario.get_charger_id(self.charger), hex::encode(self.entry_hash));
        let driver = OrEmpty(self.driver.map(|driver| scenario.get_driver_id(driver)));
        writer.write_row(&[&charger, &self.sequence, &hash, &self.operation, &driver, &self.debit_wh])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            sequence: row.get_cell("sequence").parse_integer()?,
            entry_hash: parse_hash(row.get_cell("entry_hash"))?,
            operation: row.get_cell("operation").require_text()?.to_ascii_lowercase(),
            driver: row.get_cell("driver_id").parse_optional(|cell| resolver.parse_driver(cell))?,
            debit_wh: parse_energy(row.get_cell("debit_wh"))?,
        })
    }
}

impl RecordRow for Replica {
    const FILE_NAME: &str = "replicas.csv";
    const COLUMNS: &[&str] = &["charger_id", "final_entry_count", "ledger_digest"];
    const OPTIONAL_COLUMNS: &[&str] = &["honest_digest", "certified_digest"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        writer.write_row(&[
            &scenario.get_charger_id(self.charger),
            &self.final_entry_count,
            &hex::encode(self.ledger_digest),
            &OrEmpty(self.honest_digest.map(hex::encode)),
            &OrEmpty(self.certified_digest.map(hex::encode)),
        ])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            final_entry_count: row.get_cell("final_entry_count").parse_integer()?,
            ledger_digest: parse_hash(row.get_cell("ledger_digest"))?,
            honest_digest: row.get_cell("honest_digest").parse_optional(parse_hash)?,
            certified_digest: row.get_cell("certified_digest").parse_optional(parse_hash)?,
        })
    }
}

impl RecordRow for ChargerCost {
    const FILE_NAME: &str = "charger_costs.csv";
    const COLUMNS: &[&str] = &[
        "charger_id",
        "applied_valley_count",
        "followed_valley_count",
        "certified_valley_count",
        "peak_memory_bytes",
        "cpu_us",
    ];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        writer.write_row(&[
            &scenario.get_charger_id(self.charger),
            &self.applied_valley_count,
            &self.followed_valley_count,
            &self.certified_valley_count,
            &OrEmpty(self.peak_memory_bytes),
            &OrEmpty(self.cpu_us),
        ])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            applied_valley_count: row.get_cell("applied_valley_count").parse_integer()?,
            followed_valley_count: row.get_cell("followed_valley_count").parse_integer()?,
            certified_valley_count: row.get_cell("certified_valley_count").parse_integer()?,
            peak_memory_bytes: row.get_cell("peak_memory_bytes").parse_optional(Cell::parse_integer)?,
            cpu_us: row.get_cell("cpu_us").parse_optional(Cell::parse_integer)?,
        })
    }
}

impl RecordRow for Difference {
    const FILE_NAME: &str = "differences.csv";
    const COLUMNS: &[&str] = &["observer_id", "charger_id", "final_length", "held_length"];
    const OPTIONAL_COLUMNS: &[&str] = &["final_hash", "final_hash_prefix"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let (observer, charger) = (scenario.get_charger_id(self.observer), scenario.get_charger_id(self.charger));
        let hash = OrEmpty(self.final_hash.map(hex::encode));
        let hash_prefix = OrEmpty(self.final_hash_prefix.map(hex::encode));
        writer.write_row(&[&observer, &charger, &self.final_length, &self.held_length, &hash, &hash_prefix])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            observer: resolver.parse_charger(row.get_cell("observer_id"))?,
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            final_length: row.get_cell("final_length").parse_integer()?,
            held_length: row.get_cell("held_length").parse_integer()?,
            final_hash: row.get_cell("final_hash").parse_optional(parse_hash)?,
            final_hash_prefix: row.get_cell("final_hash_prefix").parse_optional(parse_hash)?,
        })
    }
}

impl RecordRow for LateLength {
    const FILE_NAME: &str = "late_lengths.csv";
    const COLUMNS: &[&str] = &["observer_id", "charger_id", "final_length"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let (observer, charger) = (scenario.get_charger_id(self.observer), scenario.get_charger_id(self.charger));
        writer.write_row(&[&observer, &charger, &self.final_length])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            observer: resolver.parse_charger(row.get_cell("observer_id"))?,
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            final_length: row.get_cell("final_length").parse_integer()?,
        })
    }
}

impl RecordRow for AbandonedLog {
    const FILE_NAME: &str = "abandoned_logs.csv";
    const COLUMNS: &[&str] = &["charger_id", "final_length", "length", "successor_log"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let charger = scenario.get_charger_id(self.charger);
        writer.write_row(&[&charger, &self.final_length, &self.length, &OrEmpty(self.successor_log)])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            final_length: row.get_cell("final_length").parse_integer()?,
            length: row.get_cell("length").parse_integer()?,
            successor_log: row.get_cell("successor_log").parse_optional(Cell::parse_integer)?,
        })
    }
}

impl RecordRow for Finality {
    const FILE_NAME: &str = "finality.csv";
    const COLUMNS: &[&str] = &["time", "observer_id", "charger_id", "sequence", "entry_hash"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let (observer, charger) = (scenario.get_charger_id(self.observer), scenario.get_charger_id(self.charger));
        writer.write_row(&[&self.time, &observer, &charger, &self.sequence, &hex::encode(self.entry_hash)])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            time: parse_seconds(row.get_cell("time"))?,
            observer: resolver.parse_charger(row.get_cell("observer_id"))?,
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            sequence: row.get_cell("sequence").parse_integer()?,
            entry_hash: parse_hash(row.get_cell("entry_hash"))?,
        })
    }
}

impl RecordRow for Progress {
    const FILE_NAME: &str = "progress.csv";
    const COLUMNS: &[&str] = &["time", "observer_id", "held_entry_count", "final_entry_count"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let observer = scenario.get_charger_id(self.observer);
        writer.write_row(&[&self.time, &observer, &self.held_entry_count, &self.final_entry_count])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            time: parse_seconds(row.get_cell("time"))?,
            observer: resolver.parse_charger(row.get_cell("observer_id"))?,
            held_entry_count: row.get_cell("held_entry_count").parse_integer()?,
            final_entry_count: row.get_cell("final_entry_count").parse_integer()?,
        })
    }
}

impl RecordRow for Update {
    const FILE_NAME: &str = "updates.csv";
    const COLUMNS: &[&str] = &["time", "observer_id", "kind", "peer_id", "number"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let peer = OrEmpty(self.peer.map(|peer| scenario.get_charger_id(peer)));
        writer.write_row(&[
            &self.time,
            &scenario.get_charger_id(self.observer),
            &self.kind.get_name(),
            &peer,
            &self.number,
        ])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        let kind = row.get_cell("kind");
        let name = kind.require_text()?;
        Ok(Self {
            time: parse_seconds(row.get_cell("time"))?,
            observer: resolver.parse_charger(row.get_cell("observer_id"))?,
            kind: (UpdateKind::ALL.into_iter().find(|kind| kind.get_name().eq_ignore_ascii_case(name)))
                .ok_or_else(|| kind.reject("is not one of transfer_sent, transfer_received, revocation"))?,
            peer: row.get_cell("peer_id").parse_optional(|cell| resolver.parse_charger(cell))?,
            number: row.get_cell("number").parse_integer()?,
        })
    }
}

impl RecordRow for LogEnd {
    const FILE_NAME: &str = "log_ends.csv";
    const COLUMNS: &[&str] = &["observer_id", "charger_id", "final_length", "final_hash", "held_length"];
    const OPTIONAL_COLUMNS: &[&str] = &["unapplied_count", "applied_length", "certified_length"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let (observer, charger) = (scenario.get_charger_id(self.observer), scenario.get_charger_id(self.charger));
        let hash = OrEmpty(self.final_hash.map(hex::encode));
        writer.write_row(&[
            &observer,
            &charger,
            &self.final_length,
            &hash,
            &self.held_length,
            &self.unapplied_count,
            &self.applied_length,
            &self.certified_length,
        ])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        let final_length = row.get_cell("final_length").parse_integer()?;
        let parse_length = |column| row.get_cell(column).parse_optional(Cell::parse_integer);
        Ok(Self {
            observer: resolver.parse_charger(row.get_cell("observer_id"))?,
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
            final_length,
            final_hash: row.get_cell("final_hash").parse_optional(parse_hash)?,
            held_length: row.get_cell("held_length").parse_integer()?,
            unapplied_count: parse_length("unapplied_count")?.unwrap_or(0),
            applied_length: parse_length("applied_length")?.unwrap_or(final_length),
            certified_length: parse_length("certified_length")?.unwrap_or(final_length),
        })
    }
}

impl RecordRow for Conviction {
    const FILE_NAME: &str = "convictions.csv";
    const COLUMNS: &[&str] = &["time", "observer_id", "charger_id"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        writer.write_row(&[&self.time, &scenario.get_charger_id(self.observer), &scenario.get_charger_id(self.charger)])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            time: parse_seconds(row.get_cell("time"))?,
            observer: resolver.parse_charger(row.get_cell("observer_id"))?,
            charger: resolver.parse_charger(row.get_cell("charger_id"))?,
        })
    }
}

impl RecordRow for Balance {
    const FILE_NAME: &str = "balances.csv";
    const COLUMNS: &[&str] = &["driver_id", "granted_wh", "spent_wh", "escrow_wh", "in_transit_wh", "written_off_wh"];

    fn write_row(&self, writer: &mut TableWriter<Vec<u8>>, scenario: &Scenario) -> io::Result<()> {
        let Self { driver, granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh } = self;
        let driver = scenario.get_driver_id(*driver);
        writer.write_row(&[&driver, granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh])
    }

    fn parse_row(row: &Row, resolver: &Resolver) -> Result<Self, TableError> {
        Ok(Self {
            driver: resolver.parse_driver(row.get_cell("driver_id"))?,
            granted_wh: parse_energy(row.get_cell("granted_wh"))?,
            spent_wh: parse_energy(row.get_cell("spent_wh"))?,
            escrow_wh: parse_energy(row.get_cell("escrow_wh"))?,
            in_transit_wh: parse_energy(row.get_cell("in_transit_wh"))?,
            written_off_wh: parse_energy(row.get_cell("written_off_wh"))?,
        })
    }
}
