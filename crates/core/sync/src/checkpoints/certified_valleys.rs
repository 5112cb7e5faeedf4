//! What a sender's certificates make final at a receiver that takes them.

use cowbridge_protocol::{ChargerId, Checkpoint, Directory, Statement, Valleys, VotePhase};

use super::{CheckpointCache, CheckpointPosition};

pub struct CertifiedValleys<'a> {
    valleys: &'a Valleys,
    /// Indexed by valley. Missing ones have no usable certificate.
    checkpoints: Vec<Option<&'a Checkpoint>>,
}

impl<'a> CertifiedValleys<'a> {
    /// Omits the valleys in which the receiver with `positions` needs more than the planned threshold, or takes no
    /// certificate. Without `positions` it takes none at all.
    ///
    /// A phone does not know the founding validators, and has their certificates on a charger's word. A forged one only
    /// changes the order of uploads, until the next honest charger replaces it.
    pub fn new(cache: &'a CheckpointCache, positions: Option<&[CheckpointPosition]>, directory: &'a Directory) -> Self {
        let valleys = directory.get_valleys();
        let positions = positions.map(|positions| CheckpointPosition::index_by_valley(positions, valleys));
        let find_checkpoint = |(valley, position): (_, Option<&CheckpointPosition>)| {
            let certificate = cache.get_valley(valley).get_certificate()?;
            let is_taken = position.is_none_or(|position| position.rank.is_some() && !position.needs_quorum);
            (is_taken && certificate.reaches_planned_threshold(directory) != Some(false))
                .then(|| &**certificate.get_checkpoint())
        };
        Self { valleys, checkpoints: positions.into_iter().flatten().map(find_checkpoint).collect() }
    }

    /// Returns 0 for a log without a certified head.
    pub fn get_length(&self, log: ChargerId) -> u32 {
        let checkpoint = self.valleys.find_valley(log).and_then(|valley| *self.checkpoints.get(usize::from(valley))?);
        checkpoint.map_or(0, |checkpoint| checkpoint.get_length(log))
    }

    /// Returns whether `statement` claims something, and all of that is certified.
    pub fn supersedes(&self, statement: &Statement) -> bool {
        let phases = [VotePhase::Echoed, VotePhase::Accepted].into_iter();
        let claims = phases.flat_map(|phase| statement.list_sections().flat_map(move |it| it.list_digested(phase)));
        let mut claims = claims.peekable();
        claims.peek().is_some() && claims.all(|(log, length)| length <= self.get_length(log))
    }
}
