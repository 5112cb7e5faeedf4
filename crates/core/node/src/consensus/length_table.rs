//! One length per phase, member and log of a valley.

use cowbridge_protocol::{CompactLengths, VotePhase};

use crate::replica::{LANE_COUNT, Lanes, combine_lanes, exceeds_anywhere};

/// A rule reads the rows of all members, so those of one phase are contiguous. A phase takes no memory until it is
/// written.
#[derive(Default)]
pub(super) struct LengthTable {
    member_count: usize,
    log_count: usize,
    /// Per phase, the rows followed by [`LANE_COUNT`] zeros, or nothing.
    cells: [CompactLengths; VotePhase::COUNT],
}

impl LengthTable {
    /// Returns a table for `log_count` logs in which each member has the row that `old_indexes` names, if any.
    pub fn reshape(&self, old_indexes: &[Option<usize>], log_count: usize) -> Self {
        let mut table = Self { member_count: old_indexes.len(), log_count, cells: Default::default() };
        for phase in VotePhase::ALL.into_iter().filter(|&phase| !self.cells[phase as usize].is_empty()) {
            for (member, old_index) in old_indexes.iter().enumerate() {
                let Some(old_index) = *old_index else { continue };
                for batch in 0..self.log_count.div_ceil(LANE_COUNT) {
                    table.raise_lanes(phase, member, batch, &self.get_lanes(phase, old_index, batch));
                }
            }
        }
        table
    }

    #[inline(always)]
    pub fn get_lanes(&self, phase: VotePhase, member: usize, batch: usize) -> Lanes {
        let lane_count = self.log_count as i32 - (batch * LANE_COUNT) as i32;
        let mut cells: Lanes = self.cells[phase as usize].get_lengths(member * self.log_count + batch * LANE_COUNT);
        // Reading into the next row and masking it needs no branch per lane.
        for (lane, cell) in cells.iter_mut().enumerate() {
            *cell &= if (lane as i32) < lane_count { u32::MAX } else { 0 };
        }
        cells
    }

    pub fn prefetch_rows(&self, member: usize) {
        let start = member * self.log_count;
        self.cells.iter().for_each(|cells| cells.prefetch_lengths(start..start + self.log_count));
    }

    /// Returns whether a length grew. `lengths` must be 0 in the lanes beyond the last log.
    pub fn raise_lanes(&mut self, phase: VotePhase, member: usize, batch: usize, lengths: &Lanes) -> bool {
        let (cells, start) = (&mut self.cells[phase as usize], member * self.log_count + batch * LANE_COUNT);
        let old_lengths = cells.get_lengths(start);
        if !exceeds_anywhere(lengths, &old_lengths) {
            return false;
        }
        if cells.is_empty() {
            *cells = vec![0; self.member_count * self.log_count + LANE_COUNT].as_slice().into();
        }
        cells.set_lengths(start, &combine_lanes(lengths, &old_lengths, u32::max));
        true
    }

    /// Returns whether the length grew.
    pub fn raise_length(&mut self, phase: VotePhase, member: usize, log_index: usize, length: u32) -> bool {
        let mut lengths = Lanes::default();
        lengths[log_index % LANE_COUNT] = length;
        self.raise_lanes(phase, member, log_index / LANE_COUNT, &lengths)
    }

    /// Lowers all lengths of one log to at most `length`.
    pub fn truncate_log(&mut self, log_index: usize, length: u32) {
        for cells in self.cells.iter_mut().filter(|cells| !cells.is_empty()) {
            for index in (0..self.member_count).map(|member| member * self.log_count + log_index) {
                cells.set_lengths(index, &[length.min(cells.get_length(index))]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_nonzero_lengths(table: &LengthTable, member: usize) -> Vec<(usize, u32)> {
        let lengths = (0..3).flat_map(|batch| table.get_lanes(VotePhase::Accepted, member, batch));
        lengths.enumerate().filter(|&(_, length)| length > 0).collect()
    }

    #[test]
    fn rows_stay_separate_when_lengths_widen_and_members_and_logs_are_added() {
        let mut table = LengthTable::default().reshape(&[None; 2], 3);
        assert!(table.raise_length(VotePhase::Accepted, 1, 0, 9));
        assert!(table.raise_length(VotePhase::Accepted, 0, 2, 70_000));
        assert!(!table.raise_length(VotePhase::Accepted, 0, 2, 60_000));
        assert_eq!([0, 1].map(|member| list_nonzero_lengths(&table, member)), [[(2, 70_000)], [(0, 9)]]);

        table = table.reshape(&[Some(1), None, Some(0)], 40);
        assert!(table.raise_length(VotePhase::Accepted, 1, 39, 5));
        table.truncate_log(2, 4);
        assert_eq!([0, 1, 2].map(|member| list_nonzero_lengths(&table, member)), [[(0, 9)], [(39, 5)], [(2, 4)]]);
        assert_eq!(table.get_lanes(VotePhase::Echoed, 0, 0), Lanes::default());
    }
}
