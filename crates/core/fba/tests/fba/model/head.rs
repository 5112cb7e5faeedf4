//! The logs that an equivocating origin can sign: paths in a binary tree.

use std::fmt;

/// A log, written as a leading 1 and then one bit per entry. It prints as letters: `ab` and `aa` fork after one entry.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub struct Head(u8);

impl Head {
    pub const EMPTY: Self = Self(1);
    /// Longer than any log.
    pub const UNSIGNED: Self = Self(u8::MAX);

    /// Parses a space-separated list such as `"a b aa"`. A log has at most three entries.
    pub fn parse_list(text: &str) -> Vec<Self> {
        let parse_head = |word: &str| Self(word.bytes().fold(1, |bits, letter| 2 * bits + (letter - b'a')));
        text.split(' ').map(parse_head).collect()
    }

    pub fn get_length(self) -> u32 {
        self.0.ilog2()
    }

    /// `entry` is 0 for `a`, and 1 for `b`.
    pub fn append_entry(self, entry: u8) -> Self {
        Self(2 * self.0 + entry)
    }

    pub fn get_prefix(self, length: u32) -> Self {
        Self(self.0 >> self.get_length().saturating_sub(length))
    }

    pub fn get_common_length(self, other: Self) -> u32 {
        let length = self.get_length().min(other.get_length());
        let difference = self.get_prefix(length).0 ^ other.get_prefix(length).0;
        length - (u8::BITS - difference.leading_zeros())
    }

    pub fn is_prefix_of(self, other: Self) -> bool {
        other.get_prefix(self.get_length()) == self
    }

    pub fn conflicts_with(self, other: Self) -> bool {
        !self.is_prefix_of(other) && !other.is_prefix_of(self)
    }
}

impl fmt::Debug for Head {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let letters = (0..self.get_length()).rev().map(|shift| char::from(b'a' + (self.0 >> shift & 1)));
        write!(formatter, "{:?}", String::from_iter(letters))
    }
}

/// A set of heads that is closed under prefixes.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct HeadSet(u16);

impl HeadSet {
    pub const ONLY_EMPTY: Self = Self(1 << Head::EMPTY.0);

    pub fn insert_prefixes(&mut self, head: Head) {
        (0..=head.get_length()).for_each(|length| self.0 |= 1 << head.get_prefix(length).0);
    }

    pub fn iter(self) -> impl Iterator<Item = Head> + Clone {
        (1..=self.0.ilog2() as u8).filter(move |bits| self.0 >> bits & 1 == 1).map(Head)
    }

    pub fn has_conflict(self) -> bool {
        self.iter().any(|left| self.iter().any(|right| left.conflicts_with(right)))
    }
}
