//! The statements that both ends of a flight know: its references, and those that it has carried so far.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::flight::CHUNK_LENGTH;
use super::rice::LengthRanges;
use super::section::{Length, Section};
use crate::{ChargerId, Claim, Hash, Statement};

/// A statement that would exceed one of these limits replaces all known ones.
const MAX_KNOWN_BYTES: usize = 4 << 20;
const MAX_KNOWN_COUNT: usize = 1_024;
/// Comparing a frontier with all known ones would save another byte per statement.
const SIMILAR_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct KnownFrontier {
    sum: u64,
    statement_index: u32,
    /// In the bytes of that statement.
    offset: u32,
}

/// What is known under one header.
pub(super) struct KnownHeader {
    pub bytes: Box<[u8]>,
    /// In ascending order of their sums, which differ. Logs only grow, so similar sums mean similar frontiers.
    frontiers: Vec<KnownFrontier>,
    pub ranges: Box<LengthRanges>,
}

impl KnownHeader {
    pub fn count_frontiers(&self) -> usize {
        self.frontiers.len()
    }

    /// Returns the indexes of the frontiers whose sums are next to that of `frontier`.
    #[inline(always)]
    pub fn find_similar_frontiers(&self, frontier: &[Length]) -> Range<usize> {
        let sum = sum_lengths(frontier);
        let index = self.frontiers.partition_point(|known| known.sum < sum);
        index.saturating_sub(SIMILAR_COUNT / 2)..self.frontiers.len().min(index + SIMILAR_COUNT / 2)
    }
}

#[inline(always)]
fn sum_lengths(frontier: &[Length]) -> u64 {
    frontier.iter().fold(0, |sum: u64, &length| sum.wrapping_add(u32::from_le_bytes(length).into()))
}

/// Adds those frontiers of `section` whose sums are new.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn add_frontiers(header: &mut KnownHeader, section: Section, statement_index: u32) {
    for frontier_index in 0..section.get_phases().count_frontiers() {
        let (frontier, log_count) = (section.get_padded_frontier(frontier_index), section.list_logs().len());
        let sum = sum_lengths(&frontier[..log_count]);
        if let Err(index) = header.frontiers.binary_search_by_key(&sum, |known| known.sum) {
            let offset = section.get_frontier_offset(frontier_index);
            header.frontiers.insert(index, KnownFrontier { sum, statement_index, offset });
            // The ranges of the padding have no effect, because its differences are 0.
            header.ranges.add_frontier(&frontier[..log_count.next_multiple_of(CHUNK_LENGTH)]);
        }
    }
}

#[derive(Default)]
pub(super) struct KnownStatements {
    statements: Vec<Arc<Statement>>,
    byte_count: usize,
    /// In the order of their first occurrence. Each has a frontier.
    pub headers: Vec<KnownHeader>,
    header_indexes: BTreeMap<Box<[u8]>, usize>,
    /// The latest hash of the explicit claims, by log and length.
    hashes: BTreeMap<(ChargerId, u32), Hash>,
}

impl KnownStatements {
    pub fn add_statement(&mut self, statement: &Arc<Statement>) {
        if self.statements.len() == MAX_KNOWN_COUNT || self.byte_count + statement.bytes.len() > MAX_KNOWN_BYTES {
            *self = Self::default();
        }
        for section in statement.list_sections() {
            let bytes = section.get_header();
            let index = self.find_header(bytes).unwrap_or_else(|| {
                self.header_indexes.insert(bytes.into(), self.headers.len());
                self.headers.push(KnownHeader {
                    bytes: bytes.into(),
                    frontiers: Vec::with_capacity(32),
                    ranges: Box::default(),
                });
                self.headers.len() - 1
            });
            add_frontiers(&mut self.headers[index], section, self.statements.len() as u32);
        }
        for explicit in statement.list_explicit_claims() {
            for &Claim { length, hash } in explicit.claims.iter().flatten() {
                self.hashes.insert((explicit.log, length), hash);
            }
        }
        self.byte_count += statement.bytes.len();
        self.statements.push(statement.clone());
    }

    pub fn find_header(&self, bytes: &[u8]) -> Option<usize> {
        self.header_indexes.get(bytes).copied()
    }

    pub fn find_hash(&self, log: ChargerId, length: u32) -> Option<&Hash> {
        self.hashes.get(&(log, length))
    }

    /// Returns a frontier of `header`, followed by the rest of its statement.
    #[inline(always)]
    pub fn get_padded_frontier(&self, header: &KnownHeader, index: usize) -> &[Length] {
        let KnownFrontier { statement_index, offset, .. } = header.frontiers[index];
        self.statements[statement_index as usize].bytes[offset as usize..].as_chunks().0
    }
}
