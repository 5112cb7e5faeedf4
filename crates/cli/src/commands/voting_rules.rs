//! The arguments that select slower voting rules, for comparison.

use cowbridge_slices::VotingRules;

#[derive(clap::Args)]
pub struct VotingRuleArguments {
    /// Found the cooperative without an echo rule, and with `one_exchange = true` at every charger
    #[arg(long)]
    vote_on_sight: bool,
    /// Vote on sight, and never finalize on a fast quorum
    #[arg(long)]
    two_exchanges: bool,
}

impl VotingRuleArguments {
    pub fn get_rules(&self) -> VotingRules {
        match (self.two_exchanges, self.vote_on_sight) {
            (true, _) => VotingRules::TwoExchanges,
            (false, true) => VotingRules::OnSight,
            (false, false) => VotingRules::OnEchoes,
        }
    }
}
