//! Driver authorizations: one hash chain per (driver, charger), as in PayWord.

use serde::{Deserialize, Serialize};

use crate::block_hash::{compress_block, read_words, write_words};
use crate::{ChargerId, DriverId, LinkRewind, RateId, SecretKey, Signable};

/// Energy authorized by one link.
pub const STEP_WH: u32 = 100;

/// Links in one channel. A wallet opens the next channel when too few are left.
pub const CHANNEL_STEP_COUNT: u32 = 4_096;

/// The value of a chain at one position. Position 0 is the root; revealing position `n` authorizes `n` steps in all.
pub type ChannelLink = [u8; 16];

pub fn count_steps(amount_wh: u32) -> u32 {
    amount_wh.div_ceil(STEP_WH)
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct ChannelId {
    pub driver: DriverId,
    pub charger: ChargerId,
    /// Rises with each channel of this driver at this charger.
    pub number: u32,
}

impl ChannelId {
    /// Returns the link at `position`. Only the holder of the wallet's key can compute it.
    pub fn compute_link(&self, wallet_key: &SecretKey, position: u32) -> ChannelLink {
        self.describe_link(wallet_key, position).compute_result()
    }

    /// Returns the rewind from the secret end of the chain to `position`.
    pub fn describe_link(&self, wallet_key: &SecretKey, position: u32) -> LinkRewind {
        let (step_count, link) = (CHANNEL_STEP_COUNT.saturating_sub(position), wallet_key.derive("channel", self));
        LinkRewind { step_count, channel: *self, position: CHANNEL_STEP_COUNT, link }
    }

    /// Hashes `link` from `position` down to `earlier_position`.
    pub fn rewind_link(&self, link: ChannelLink, position: u32, earlier_position: u32) -> ChannelLink {
        let mut words = read_words(&link);
        for step in (earlier_position..position).rev() {
            words = hash_link(*self, step, words);
        }
        write_words(&words)
    }
}

/// Returns the link at `position` from the one after it. The hash covers the channel and the position too, so a preimage
/// search gains nothing from having many targets.
#[inline(always)]
pub(crate) fn hash_link(channel: ChannelId, position: u32, link: [u32; 4]) -> [u32; 4] {
    let fields = [channel.driver.0, channel.charger.0, channel.number, position, link[0], link[1], link[2], link[3]];
    // The domain byte shifts each field by 8 bits.
    let mut block = [0; 16];
    block[0] = b'L'.into();
    for index in 0..fields.len() {
        block[index] |= fields[index] << 8;
        block[index + 1] = fields[index] >> 24;
    }
    let hash = compress_block(None, block, 1 + size_of_val(&fields));
    [hash[0], hash[1], hash[2], hash[3]]
}

/// A link some way ahead of a channel's position, which spares later payments most of the chain. It is as secret as the
/// wallet's key.
#[derive(Clone, Copy, Default)]
pub struct LinkCache {
    /// 0 if there is none.
    channel_number: u32,
    position: u32,
    link: ChannelLink,
}

impl LinkCache {
    /// About ten sessions.
    const INTERVAL: u32 = 512;

    /// Like [`ChannelId::compute_link`]. All calls must be for one wallet key, driver and charger.
    pub fn compute_link(&mut self, channel: ChannelId, wallet_key: &SecretKey, position: u32) -> ChannelLink {
        if self.channel_number == 0 || self.channel_number != channel.number || self.position < position {
            let position = CHANNEL_STEP_COUNT.min(position + Self::INTERVAL);
            *self = Self { channel_number: channel.number, position, link: channel.compute_link(wallet_key, position) };
        }
        channel.rewind_link(self.link, self.position, position)
    }
}

/// What a driver signs to open a channel.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ChannelOpening {
    pub channel: ChannelId,
    pub root: ChannelLink,
}

impl Signable for ChannelOpening {
    const DOMAIN: &'static str = "cowbridge channel v1";
}

/// What a driver signs to pay without a hash chain. It uses up the account's next channel number, so it is valid once.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SingleUsePayment {
    pub channel: ChannelId,
    pub amount_wh: u32,
}

impl Signable for SingleUsePayment {
    const DOMAIN: &'static str = "cowbridge single-use payment v1";
}

/// A [`SingleUsePayment`] that also fixes the rate and the date at which the office books it.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PricedPayment {
    pub channel: ChannelId,
    pub amount_wh: u32,
    pub pricing: SalePricing,
}

impl Signable for PricedPayment {
    const DOMAIN: &'static str = "cowbridge priced payment v1";
}

/// What decides the energy, the payout and the VAT of a debit.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SalePricing {
    /// `None` is the base price.
    pub rate: Option<RateId>,
    /// Since the roster's start time.
    pub minute: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_cache_gives_the_links_of_the_whole_chain() {
        let (key, mut link_cache) = (SecretKey::from([1; 32]), LinkCache::default());
        for (number, position) in [(0, 0), (1, 40), (1, 552), (1, 553), (1, 10), (2, 10), (2, CHANNEL_STEP_COUNT)] {
            let channel = ChannelId { driver: DriverId(3), charger: ChargerId(4), number };
            assert_eq!(link_cache.compute_link(channel, &key, position), channel.compute_link(&key, position));
        }
    }
}
