//! Chooses office records within a budget, and packs them into the fewest bytes that the peer can verify.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{RECORD_CHAIN_LENGTH, Record, RecordHash, RecordNumber, RecordRun, RunEnd, Signature};

use crate::RecordSet;

/// Upper bound on a run's first number, body count and two tags.
const RUN_HEADER_BYTES: usize = 8;

/// Which records of one chain travel. Bit `i` stands for the chain's record `i`.
#[derive(Clone, Copy, Default)]
struct ChainMasks {
    /// The peer holds these.
    held: u64,
    /// Disjoint from `held`.
    selected: u64,
    /// The selected records that a successor can authenticate.
    linkable: u64,
}

const _: () = assert!(RECORD_CHAIN_LENGTH == u64::BITS);

fn get_bit(number: RecordNumber) -> u64 {
    1 << (number % RECORD_CHAIN_LENGTH)
}

impl ChainMasks {
    fn new(chain_index: u32, peer_records: &RecordSet) -> Self {
        let first_number = chain_index * RECORD_CHAIN_LENGTH;
        let chain = first_number..first_number.saturating_add(RECORD_CHAIN_LENGTH);
        let held = peer_records.overlapping(&chain).flat_map(|run| run.start.max(chain.start)..run.end.min(chain.end));
        Self { held: held.map(get_bit).sum(), ..Self::default() }
    }

    /// Returns the records that the peer has once the selected ones arrive.
    fn get_known(self) -> u64 {
        self.held | self.selected
    }

    /// Returns the records that begin a run.
    fn get_starts(self) -> u64 {
        self.selected & !(self.linkable << 1)
    }

    /// Returns the records that travel with the previous hash.
    fn get_hashed(self) -> u64 {
        self.get_starts() & !(self.held << 1 | 1)
    }

    /// Returns the records that travel with their signature.
    fn get_signed(self) -> u64 {
        self.selected & !(self.linkable & self.get_known() >> 1)
    }

    fn measure_overhead_bytes(self) -> usize {
        self.get_starts().count_ones() as usize * RUN_HEADER_BYTES
            + self.get_hashed().count_ones() as usize * size_of::<RecordHash>()
            + self.get_signed().count_ones() as usize * size_of::<Signature>()
    }

    /// Selects the record `first_number`, and its successors up to one that the peer can verify. Returns `None` if the
    /// sender has lost one of them.
    fn select_records(
        mut self,
        first_number: RecordNumber,
        read_record: impl Fn(RecordNumber) -> Option<Arc<Record>>,
    ) -> Option<(Self, Vec<Arc<Record>>)> {
        let mut records = Vec::new();
        for number in first_number..=first_number | (RECORD_CHAIN_LENGTH - 1) {
            let (record, bit) = (read_record(number)?, get_bit(number));
            self.selected |= bit;
            self.linkable |= if record.value.is_linkable() { bit } else { 0 };
            let is_verifiable = record.signature.is_some() || self.get_signed() & bit == 0;
            records.push(record);
            if is_verifiable {
                return Some((self, records));
            }
        }
        None
    }
}

/// Takes the `numbers` that are not in `peer_records`, in order, until the next would exceed `budget_bytes`, and returns
/// them as ascending runs. A record without a signature brings along the successors that authenticate it, and is left
/// out if `read_record` lacks one of those.
///
/// The runs rely on the peer really holding `peer_records`, but not on each other.
pub fn pack_records(
    numbers: impl IntoIterator<Item = RecordNumber>,
    read_record: impl Fn(RecordNumber) -> Option<Arc<Record>>,
    peer_records: &RecordSet,
    budget_bytes: usize,
) -> Vec<RecordRun> {
    let (mut chains, mut selected, mut byte_count) = (BTreeMap::new(), Vec::new(), 0);
    for number in numbers {
        let chain_index = number / RECORD_CHAIN_LENGTH;
        let masks = chains.entry(chain_index).or_insert_with(|| ChainMasks::new(chain_index, peer_records));
        if masks.get_known() & get_bit(number) != 0 {
            continue;
        }
        let Some((extended, records)) = masks.select_records(number, &read_record) else { continue };
        byte_count += records.iter().map(|record| record.value.measure_body_bytes()).sum::<usize>();
        byte_count = byte_count + extended.measure_overhead_bytes() - masks.measure_overhead_bytes();
        if byte_count > budget_bytes {
            break;
        }
        *masks = extended;
        selected.extend(records);
    }
    selected.sort_unstable_by_key(|record| record.value.number);
    let mut runs = Vec::<RecordRun>::new();
    for record in selected {
        let number = record.value.number;
        let (masks, bit) = (chains[&(number / RECORD_CHAIN_LENGTH)], get_bit(number));
        if masks.get_starts() & bit != 0 {
            let previous_hash = (masks.get_hashed() & bit != 0).then_some(record.value.previous_hash);
            runs.push(RecordRun { first_number: number, previous_hash, bodies: Vec::new(), end: RunEnd::Linked });
        }
        let run = runs.last_mut().expect("the lowest selected record begins a run");
        run.bodies.push(record.value.body.clone().into());
        if masks.get_signed() & bit != 0 {
            run.end = RunEnd::from_record(&record);
        }
    }
    runs
}
