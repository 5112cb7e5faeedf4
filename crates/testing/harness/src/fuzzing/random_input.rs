//! Runs a fuzz target without coverage guidance.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Small bytes are frequent, because they are the valid tags, counts and indexes.
pub fn run_on_random_bytes(target: fn(&[u8]), seed_count: u64, max_length: usize) {
    crate::run_seeds(seed_count, |seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (length, small_share) = (random.random_range(0..=max_length), random.random());
        let generate_byte =
            |_| if random.random_bool(small_share) { random.random_range(0..5) } else { random.random() };
        target(&Vec::from_iter((0..length).map(generate_byte)));
    });
}
