//! The arguments that select when one quorum exchange gives finality.

use cowbridge_fba::FULL_FAST_MARGIN;
use cowbridge_slices::DEFAULT_FAST_MARGIN;

#[derive(clap::Args)]
pub struct OneExchangeArguments {
    /// Use one backbone, and a fast margin of 9 unless --fast-margin is given
    #[arg(long)]
    pub one_exchange: bool,
    /// Members that a fast quorum has beyond a quorum: the faulty ones with which honest ledgers still converge
    /// [default: all that the quorum set tolerates]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    fast_margin: Option<u32>,
    /// Never finalize on the votes of a fast quorum
    #[arg(long, conflicts_with_all = ["one_exchange", "fast_margin"])]
    two_exchanges: bool,
}

impl OneExchangeArguments {
    /// Returns `None` with `--two-exchanges`.
    pub fn get_fast_margin(&self) -> Option<u32> {
        let default_margin = if self.one_exchange { DEFAULT_FAST_MARGIN } else { FULL_FAST_MARGIN };
        (!self.two_exchanges).then(|| self.fast_margin.unwrap_or(default_margin))
    }
}
