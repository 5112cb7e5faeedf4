//! The arguments that select finality after one quorum exchange.

use cowbridge_slices::DEFAULT_FAST_MARGIN;

#[derive(clap::Args)]
pub struct OneExchangeArguments {
    /// Chargers also finalize on a fast quorum of votes, which needs one backbone that every charger follows
    #[arg(long)]
    one_exchange: bool,
    /// Members that a fast quorum has beyond a quorum: the faulty ones with which honest ledgers still converge
    #[arg(long, value_name = "COUNT", requires = "one_exchange")]
    #[arg(default_value_t = DEFAULT_FAST_MARGIN, value_parser = clap::value_parser!(u32).range(1..))]
    fast_margin: u32,
}

impl OneExchangeArguments {
    /// Returns `None` without `--one-exchange`.
    pub fn get_fast_margin(&self) -> Option<u32> {
        self.one_exchange.then_some(self.fast_margin)
    }
}
