//! Hashes the chains of several channels at once, one per vector lane.

use crate::block_hash::{read_words, write_words};
use crate::channel::hash_link;
use crate::{ChannelId, ChannelLink, ChargerId, DriverId};

const LANE_COUNT: usize = 16;
/// Fewer chains are faster one by one, unless the processor has AVX-512.
const MIN_LANE_COUNT: usize = 4;

/// The arguments of [`ChannelId::rewind_link`].
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct LinkRewind {
    /// First, so that rewinds of similar length sort together and keep all lanes busy.
    pub step_count: u32,
    pub channel: ChannelId,
    pub position: u32,
    pub link: ChannelLink,
}

impl LinkRewind {
    pub fn compute_result(&self) -> ChannelLink {
        self.channel.rewind_link(self.link, self.position, self.position - self.step_count)
    }
}

/// Memoized results, sorted by their arguments.
#[derive(Default)]
pub struct LinkBatch(Vec<(LinkRewind, ChannelLink)>);

impl LinkBatch {
    pub fn compute(mut rewinds: Vec<LinkRewind>) -> Self {
        rewinds.sort_unstable();
        let chunks = rewinds.rchunks(LANE_COUNT).rev().filter(|chunk| chunk.len() >= MIN_LANE_COUNT);
        Self(chunks.flat_map(|chunk| chunk.iter().copied().zip(rewind_lanes(chunk))).collect())
    }

    /// Returns [`LinkRewind::compute_result`], whether or not `rewind` is in the batch.
    pub fn find_result(&self, rewind: &LinkRewind) -> ChannelLink {
        let index = self.0.binary_search_by(|(other, _)| other.cmp(rewind));
        index.map_or_else(|_| rewind.compute_result(), |index| self.0[index].1)
    }
}

/// Returns the results of up to [`LANE_COUNT`] `rewinds`, followed by arbitrary values.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn rewind_lanes(rewinds: &[LinkRewind]) -> [ChannelLink; LANE_COUNT] {
    let [mut drivers, mut chargers, mut numbers, mut positions, mut step_counts] = [[0; LANE_COUNT]; _];
    let mut links = [[0; LANE_COUNT]; 4];
    for (lane, rewind) in rewinds.iter().enumerate() {
        ChannelId { driver: DriverId(drivers[lane]), charger: ChargerId(chargers[lane]), number: numbers[lane] } =
            rewind.channel;
        (positions[lane], step_counts[lane]) = (rewind.position, rewind.step_count);
        [links[0][lane], links[1][lane], links[2][lane], links[3][lane]] = read_words(&rewind.link);
    }
    for step in 0..step_counts.into_iter().fold(0, u32::max) {
        for lane in 0..LANE_COUNT {
            let channel = ChannelId {
                driver: DriverId(drivers[lane]),
                charger: ChargerId(chargers[lane]),
                number: numbers[lane],
            };
            let link = [links[0][lane], links[1][lane], links[2][lane], links[3][lane]];
            let earlier_link = hash_link(channel, positions[lane].wrapping_sub(step).wrapping_sub(1), link);
            // A branch would keep the compiler from vectorizing.
            let mask = u32::from(step < step_counts[lane]).wrapping_neg();
            for index in 0..link.len() {
                links[index][lane] = earlier_link[index] & mask | link[index] & !mask;
            }
        }
    }
    std::array::from_fn(|lane| write_words(&links.each_ref().map(|words| words[lane])))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows `docs/reference/protocol.md`, with the library's hash.
    fn compute_expected_result(rewind: &LinkRewind) -> ChannelLink {
        let ChannelId { driver, charger, number } = rewind.channel;
        (rewind.position - rewind.step_count..rewind.position).rev().fold(rewind.link, |link, position| {
            let fields = [driver.0, charger.0, number, position].map(u32::to_le_bytes);
            *blake3::hash(&[b"L", fields.as_flattened(), &link].concat()).as_bytes().first_chunk().unwrap()
        })
    }

    #[test]
    fn equals_the_specified_chain_inside_and_outside_the_batch() {
        let rewinds = Vec::from_iter((0..40_u32).map(|index| {
            let hash = *blake3::hash(&index.to_le_bytes()).as_bytes();
            let [driver, charger, number, position] = read_words(&hash[16..]);
            let (channel, step_count) =
                (ChannelId { driver: DriverId(driver), charger: ChargerId(charger), number }, index * index % 37);
            let position = if index % 2 == 0 { position.max(step_count) } else { step_count };
            LinkRewind { step_count, channel, position, link: *hash.first_chunk().unwrap() }
        }));
        for count in 0..=rewinds.len() {
            let batch = LinkBatch::compute(rewinds[..count].to_vec());
            assert!(batch.0.len() + MIN_LANE_COUNT > count && batch.0.is_sorted(), "count={count}");
            for rewind in &rewinds {
                assert_eq!(batch.find_result(rewind), compute_expected_result(rewind), "count={count} {rewind:?}");
            }
        }
    }
}
