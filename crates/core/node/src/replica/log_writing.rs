//! Extends, replaces and empties the followed branch of a log.

use cowbridge_ledger::Chain;
use cowbridge_protocol::{ChargerId, Segment};

use super::{ArchivedBlocks, Log, LogContent, LogEntries, LogStart, Replica};

impl Replica {
    /// Adds the authorizations in `segment` to entries that came without them.
    pub(crate) fn restore_authorizations(&mut self, segment: &Segment) {
        let log = &mut self.logs[segment.get_log()];
        let lacks_them = |held: &Segment| {
            segment.get_authorized_start() < held.get_authorized_start().min(segment.get_end())
                && segment.get_end() <= held.get_end()
        };
        if log.get_chain().find_segment(segment.get_start()).is_some_and(lacks_them) {
            log.entries.insert_segment(segment.clone());
            self.mark_dirty(segment.get_log());
        }
    }

    /// Returns whether `segment` agrees with the tip of the followed branch and goes beyond it.
    pub(crate) fn continues_chain(&self, segment: &Segment) -> bool {
        let (log, held) = (segment.get_log(), self.get_held_length(segment.get_log()));
        segment.get_end() > held && segment.get_hash(held).is_some_and(|hash| Some(*hash) == self.get_hash(log, held))
    }

    /// Appends to the followed branch a segment that continues it.
    pub(crate) fn extend_chain(&mut self, segment: Segment) {
        let id = segment.get_log();
        self.logs[id].entries.insert_segment(segment);
        self.mark_dirty(id);
    }

    /// Repairs a damaged page: the state is computed again from the log's entries, with no help from phones.
    pub(crate) fn discard_state(&mut self, id: ChargerId) {
        let (state, notices) = self.read_replay_start(id);
        self.adopt_state(state, notices);
    }

    /// Follows another branch of a log. `content` is that of a prefix of `chain`.
    pub(crate) fn replace_branch(&mut self, chain: Chain, content: LogContent) {
        let (id, length, held) = (content.get_prefix().get_log(), content.get_decoded_length(), chain.get_end());
        assert!(length <= held, "log={id}: length={length} exceeds held={held} of the new branch");
        let log = &mut self.logs[id];
        log.entries.replace_chain(chain);
        log.content = content;
        self.valley_states.discard_replay(id);
    }

    /// Installs what a snapshot has of log `id`, apart from its segments.
    pub(crate) fn restore_log(
        &mut self,
        id: ChargerId,
        (start, archived): (Option<LogStart>, ArchivedBlocks),
        content: LogContent,
    ) {
        let log = &mut self.logs[id];
        assert_eq!(log.get_held(), 0, "log={id}: a snapshot is loaded before any segment");
        (log.entries, log.content) = (LogEntries::from_archived(start, archived), content);
    }

    /// Empties log `id`. The caller must restore its ballot.
    pub(crate) fn clear_log(&mut self, id: ChargerId) {
        // Phones bring final entries stripped, and the node takes those only below the claimed accepted length.
        let log = &mut self.logs[id];
        let empty_log = Log { content: log.content.create_empty(), ..Log::new(id) };
        let old_log = std::mem::replace(log, empty_log);
        log.votes.claimed_accepted_length = old_log.votes.claimed_accepted_length;
        log.votes.lost_certified_length = old_log.votes.lost_certified_length.max(old_log.get_finalized());
        self.valley_states.discard_replay(id);
        self.mark_dirty(id);
    }
}
