//! Sends a short upload valley by valley. Statements finalize a valley two days sooner than its certificate, but only
//! all of it at once, and for more bytes. So certificates take over only where a charger is days behind. See
//! `journal/decisions/gossip/lagging-chargers.md`.

use cowbridge_protocol::Valleys;
use cowbridge_sync::{CheckpointQueue, Piece, Sender, StatementQueue, Summary};

use crate::relay::Relay;
use crate::upload_plan::{ValleyPieces, estimate_bytes, holds_hash};

pub(crate) struct ValleyUpload<'a, 's> {
    pub relay: &'a Relay,
    pub summary: &'a Summary,
    pub valleys: &'a Valleys,
    pub statements: &'a mut StatementQueue<'s>,
    pub checkpoints: &'a mut CheckpointQueue,
    /// Indexed by log: what the charger will hold.
    pub lengths: &'a mut [u32],
    /// What one log may take until all others have had their turn.
    pub log_share_bytes: usize,
}

impl ValleyUpload<'_, '_> {
    pub fn send_certificates<'v>(&mut self, sender: &mut Sender, valleys: impl IntoIterator<Item = &'v ValleyPieces>) {
        let holds_entries = |log, length| holds_hash(self.summary, self.lengths, log, length);
        self.checkpoints.send_certificates(sender, &valleys.into_iter().map(|it| it.valley).collect(), holds_entries);
    }

    /// Returns the pieces that remain unfinished. See [`UploadPolicy`](cowbridge_sync::policy::UploadPolicy) for
    /// `min_bundled_lead_minutes`.
    pub fn send_valleys(
        &mut self,
        sender: &mut Sender,
        valleys: &[ValleyPieces],
        min_bundled_lead_minutes: Option<u32>,
    ) -> Vec<Piece> {
        if let Some(min_lead_minutes) = min_bundled_lead_minutes {
            return self.send_bundles(sender, valleys, min_lead_minutes);
        }
        // The certified entries go without their authorizations.
        self.send_certificates(sender, valleys.iter().filter(|valley| !valley.certified_pieces.is_empty()));
        valleys.iter().flat_map(|valley| self.send_pieces(sender, &valley.pieces)).collect()
    }

    /// Completes one valley after another with its statements. If the certified entries alone exceed the upload, they
    /// precede all but the first valley, which is the charger's own.
    fn send_bundles(&mut self, sender: &mut Sender, valleys: &[ValleyPieces], min_lead_minutes: u32) -> Vec<Piece> {
        let certified_bytes: usize = valleys.iter().map(|valley| estimate_bytes(&valley.certified_pieces)).sum();
        let (is_far_behind, mut unfinished) = (certified_bytes > sender.count_remaining_bytes(), Vec::new());
        let mut remaining_bytes = sender.count_remaining_bytes().saturating_sub(self.statements.estimate_bytes());
        let mut fits = |valley: &&ValleyPieces| {
            remaining_bytes.checked_sub(estimate_bytes(&valley.pieces)).map(|rest| remaining_bytes = rest).is_some()
        };
        let is_overdue =
            |it: &&ValleyPieces| self.checkpoints.is_overdue(it.valley, estimate_bytes(&it.certified_pieces));
        let selected = match is_far_behind {
            true => Vec::from_iter(valleys),
            false => valleys.iter().skip_while(&mut fits).filter(is_overdue).collect(),
        };
        self.send_certificates(sender, selected);
        for (index, ValleyPieces { valley, pieces, .. }) in valleys.iter().enumerate() {
            if index == 1 && is_far_behind {
                valleys[index..].iter().for_each(|valley| _ = self.send_pieces(sender, &valley.certified_pieces));
            }
            // The first valley may take many windows. Its statements let it finalize in steps, and tell the charger its
            // lag.
            if index == 0 {
                self.statements.send_valley(sender, (self.valleys, *valley), min_lead_minutes, None);
            }
            unfinished.extend(self.send_pieces(sender, pieces));
            self.statements.send_valley(sender, (self.valleys, *valley), min_lead_minutes, Some(self.lengths));
        }
        unfinished
    }

    fn send_pieces(&mut self, sender: &mut Sender, pieces: &[Piece]) -> Vec<Piece> {
        self.relay.send_pieces(sender, pieces, self.log_share_bytes, self.summary, self.lengths)
    }
}
