//! How a snapshot stores a log's [`Declarations`]. Version 2 stored only an optional report,
//! whose tags are the first two variants.

use cowbridge_protocol::{BlockRates, ChargerReport, FaultReport, LedgerFormat, Resources, SoftwareVersion};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::state::Declarations;
use crate::{DatedReport, LogState, RedeemedVouchers};

#[derive(Deserialize, Serialize)]
enum StoredDeclarations {
    None,
    /// As release 0.2.0 wrote it. It never changes.
    Version2 {
        software_version: SoftwareVersion,
        format: LedgerFormat,
        clock_offset_minutes: i32,
        station_fault_count: u32,
        minute: u32,
    },
    Version3(Declarations),
    WithFaults(Declarations, Box<FaultReport>),
    WithVouchers(Declarations, Option<Box<FaultReport>>, RedeemedVouchers),
    WithBlockRates(Declarations, Option<Box<FaultReport>>, RedeemedVouchers, BlockRates),
}

impl StoredDeclarations {
    /// Selects the earliest variant that holds all of `declarations`.
    fn new(declarations: &Declarations) -> Self {
        let vouchers = &*declarations.vouchers;
        let mut declarations = declarations.clone();
        match (declarations.faults.take(), declarations.block_rates.take()) {
            (faults, Some(rates)) => Self::WithBlockRates(declarations, faults, vouchers.clone(), (*rates).clone()),
            (faults, None) if !vouchers.is_empty() => Self::WithVouchers(declarations, faults, vouchers.clone()),
            (None, None) => Self::Version3(declarations),
            (Some(faults), None) => Self::WithFaults(declarations, faults),
        }
    }
}

impl LogState {
    /// Returns the earliest ledger format, from 3 on, whose release can deserialize this state.
    pub fn compute_stored_format(&self) -> LedgerFormat {
        match StoredDeclarations::new(&self.declarations) {
            StoredDeclarations::None | StoredDeclarations::Version2 { .. } | StoredDeclarations::Version3(_) => {
                LedgerFormat::VERSION_3
            }
            StoredDeclarations::WithFaults(..) | StoredDeclarations::WithVouchers(..) => LedgerFormat::VERSION_4,
            StoredDeclarations::WithBlockRates(..) => LedgerFormat::VERSION_5,
        }
    }
}

pub fn serialize<S: Serializer>(declarations: &Declarations, serializer: S) -> Result<S::Ok, S::Error> {
    StoredDeclarations::new(declarations).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Declarations, D::Error> {
    Ok(match StoredDeclarations::deserialize(deserializer)? {
        StoredDeclarations::None => Declarations::default(),
        StoredDeclarations::Version2 {
            software_version,
            format,
            clock_offset_minutes,
            station_fault_count,
            minute,
        } => {
            let resources = Resources::default();
            let report =
                ChargerReport { software_version, format, clock_offset_minutes, station_fault_count, resources };
            Declarations { last_report: Some(DatedReport { report, minute }), ..Declarations::default() }
        }
        StoredDeclarations::Version3(declarations) => declarations,
        StoredDeclarations::WithFaults(declarations, faults) => Declarations { faults: Some(faults), ..declarations },
        StoredDeclarations::WithVouchers(declarations, faults, vouchers) => {
            Declarations { faults, vouchers: vouchers.into(), ..declarations }
        }
        StoredDeclarations::WithBlockRates(declarations, faults, vouchers, rates) => {
            Declarations { faults, vouchers: vouchers.into(), block_rates: Some(rates.into()), ..declarations }
        }
    })
}
