//! One honest node's step, built on the production `Federation` and `Ballot`.

use cowbridge_fba::{Ballot, Federation, NodeIndex, VotePhase};

use super::head::{Head, HeadSet};

/// The production rules, and variants that the checker must reject.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Rule {
    TwoExchanges,
    OneExchange,
    /// What an owner gets who does not set `one_exchange`.
    DefaultFastPath,
    /// Finalizes on an ordinary quorum of votes, and keeps the blocking rule.
    FinalizeOnVotes,
    /// Takes a slice of the node that asks for a quorum.
    IgnoreOtherSlices,
    /// Keeps the voted length on a branch switch.
    KeepVoteOnSwitch,
    /// Finalizes on a certificate (votes that satisfy the backbone's set) and relays it. There is no blocking rule.
    Certificates(CertificateStorage),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum CertificateStorage {
    DataDirectory,
    GuardOnceForkIsKnown,
    Guard,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Statement {
    pub voted: Head,
    pub accepted: Head,
    /// The certificate relayed with the statement. Empty except under `Rule::Certificates`.
    pub certificate: Head,
}

impl Statement {
    pub const EMPTY: Self = Self { voted: Head::EMPTY, accepted: Head::EMPTY, certificate: Head::EMPTY };
}

/// `branch` and `ballot` are what the rollback guard keeps. Received statements are no part of the state.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Node {
    pub branch: Head,
    pub ballot: Ballot,
    pub certificate: Head,
    /// Everything ever voted for, accepted and finalized. Read by the properties and the network, never by a step.
    pub voted_history: HeadSet,
    pub accepted_history: HeadSet,
    pub finalized_history: HeadSet,
}

impl Node {
    pub fn new() -> Self {
        Self {
            branch: Head::EMPTY,
            ballot: Ballot::default(),
            certificate: Head::EMPTY,
            voted_history: HeadSet::ONLY_EMPTY,
            accepted_history: HeadSet::ONLY_EMPTY,
            finalized_history: HeadSet::ONLY_EMPTY,
        }
    }

    pub fn get_voted_head(&self) -> Head {
        self.branch.get_prefix(self.ballot.get_length(VotePhase::Echoed))
    }

    pub fn get_accepted_head(&self) -> Head {
        self.branch.get_prefix(self.ballot.get_accepted())
    }

    pub fn get_final_head(&self) -> Head {
        self.branch.get_prefix(self.ballot.get_finalized())
    }

    pub fn get_statement(&self) -> Statement {
        let has_voted_claim = self.ballot.get_length(VotePhase::Echoed) > self.ballot.get_accepted();
        let voted = if has_voted_claim { self.get_voted_head() } else { Head::EMPTY };
        Statement { voted, accepted: self.get_accepted_head(), certificate: self.certificate }
    }

    /// Receives and validates `head`, and votes for it unless it conflicts with the followed branch.
    pub fn receive_entries(&mut self, head: Head) {
        if self.branch.is_prefix_of(head) {
            self.branch = head;
        }
        if head.is_prefix_of(self.branch) {
            self.ballot.extend_claim(VotePhase::Echoed, head.get_length());
        }
        self.record_history();
    }

    pub fn lose_data_directory(&mut self, rule: Rule) {
        let is_certificate_kept = match rule {
            Rule::Certificates(CertificateStorage::Guard) => true,
            Rule::Certificates(CertificateStorage::GuardOnceForkIsKnown) => self.ballot.is_stopped(),
            _ => false,
        };
        if !is_certificate_kept {
            self.certificate = Head::EMPTY;
        }
    }

    /// Applies the rules to `view`, which has one statement per node: first on the followed branch, then on each head
    /// that a member has accepted.
    pub fn receive_statements(&mut self, rule: Rule, own_node: NodeIndex, federation: &Federation, view: &[Statement]) {
        let tally = Tally { rule, own_node, federation, view };
        self.try_accept(&tally, self.branch);
        for &member in federation.get_members() {
            let fetched = view[member].accepted;
            if !fetched.is_prefix_of(self.branch) {
                self.try_accept(&tally, fetched);
            }
        }
        let final_length = tally.find_final_length(self.get_statement(), self.branch);
        self.ballot.finalize(final_length);
        if matches!(rule, Rule::Certificates(_)) && final_length > self.certificate.get_length() {
            self.certificate = self.branch.get_prefix(final_length);
        }
        self.record_history();
    }

    fn try_accept(&mut self, tally: &Tally, candidate: Head) {
        let acceptable_length = tally.find_acceptable_length(self.get_statement(), candidate);
        let common_length = self.branch.get_common_length(candidate);
        if self.branch.is_prefix_of(candidate) {
            self.branch = candidate;
            self.ballot.extend_claim(VotePhase::Accepted, acceptable_length);
        } else if self.ballot.can_switch_branch(common_length, acceptable_length) {
            let previous = self.ballot;
            self.branch = candidate;
            self.ballot.switch_branch(common_length, acceptable_length, [VotePhase::Echoed]);
            if tally.rule == Rule::KeepVoteOnSwitch {
                self.ballot = previous;
                self.ballot.stop();
                self.ballot.extend_claim(VotePhase::Accepted, acceptable_length);
            }
        }
    }

    fn record_history(&mut self) {
        self.voted_history.insert_prefixes(self.get_voted_head());
        self.accepted_history.insert_prefixes(self.get_accepted_head());
        self.finalized_history.insert_prefixes(self.get_final_head());
    }
}

/// Counts the claims of one view under one rule.
struct Tally<'a> {
    rule: Rule,
    own_node: NodeIndex,
    federation: &'a Federation,
    view: &'a [Statement],
}

impl Tally<'_> {
    fn find_acceptable_length(&self, own: Statement, branch: Head) -> u32 {
        match self.rule {
            Rule::Certificates(_) => self.find_final_length(own, branch),
            _ => self.federation.find_acceptable_lengths(self.project_claims(own, branch)).get_lengths()[0],
        }
    }

    fn find_final_length(&self, own: Statement, branch: Head) -> u32 {
        let get_lengths = self.project_claims(own, branch);
        let get_accepted = |node| get_lengths(node, VotePhase::Accepted);
        let get_backed = |node| get_lengths(node, VotePhase::Echoed).max(get_accepted(node));
        let own_set = self.federation.get_own_set();
        match self.rule {
            Rule::FinalizeOnVotes => self.federation.find_quorum_lengths(get_backed)[0],
            Rule::IgnoreOtherSlices => own_set.find_satisfied_lengths(&get_accepted)[0],
            Rule::Certificates(_) => {
                let relayed = self.view.iter().map(|statement| statement.certificate.get_common_length(branch));
                relayed.fold(own_set.find_satisfied_lengths(&get_backed)[0], u32::max)
            }
            _ => self.federation.find_final_lengths(&get_lengths).get_lengths()[0],
        }
    }

    /// Returns each node's voted and accepted length on `branch`. A claim on another branch counts up to the fork.
    fn project_claims(&self, own: Statement, branch: Head) -> impl Fn(NodeIndex, VotePhase) -> [u32; 1] {
        let get_statement = move |node| if node == self.own_node { own } else { self.view[node] };
        move |node, phase| {
            let Statement { voted, accepted, .. } = get_statement(node);
            [if phase == VotePhase::Accepted { accepted } else { voted }.get_common_length(branch)]
        }
    }
}
