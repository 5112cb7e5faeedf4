//! Every office record, so that the mirror and each backup hold them.

use std::collections::HashSet;
use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{Record, RecordNumber};
use serde_bytes::ByteBuf;

use crate::{Result, Treasury};

#[derive(Clone, Copy)]
pub struct RecordIndex<'a> {
    treasury: &'a Treasury,
}

impl<'a> RecordIndex<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn list_record_numbers(self) -> Result<HashSet<RecordNumber>> {
        Ok(self.treasury.query_rows("SELECT record FROM records", [])?.into_iter().collect())
    }

    pub fn read_record(self, number: RecordNumber) -> Result<Arc<Record>> {
        let (bytes,): (ByteBuf,) = self.treasury.query_row("SELECT bytes FROM records WHERE record = ?", [number])?;
        Ok(decode(&bytes)?)
    }

    /// Does nothing if its number is stored already.
    pub fn insert_record(self, record: &Record) -> Result<()> {
        self.treasury
            .execute("INSERT OR IGNORE INTO records VALUES (?, ?)", (record.value.number, encode(record)))
            .map(drop)
    }

    /// Keeps the identity that has been issued to the machine with `machine_key`.
    pub fn store_sealed_identity(self, machine_key: [u8; 32], bytes: &[u8]) -> Result<()> {
        self.treasury.execute("REPLACE INTO sealed_identities VALUES (?, ?)", (machine_key, bytes)).map(drop)
    }

    pub fn find_sealed_identity(self, machine_key: [u8; 32]) -> Result<Option<Vec<u8>>> {
        let sql = "SELECT bytes FROM sealed_identities WHERE machine_key = ?";
        Ok(self.treasury.find_row::<(ByteBuf,)>(sql, [machine_key])?.map(|(bytes,)| bytes.into_vec()))
    }

    /// Stores why records may be lost, for reports to show.
    pub fn store_record_problem(self, problem: Option<&str>) -> Result<()> {
        self.treasury
            .execute("UPDATE status SET record_problem = ?1 WHERE record_problem IS NOT ?1", [problem])
            .map(drop)
    }
}
