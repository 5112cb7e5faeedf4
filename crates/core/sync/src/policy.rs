//! The table of priorities and shares by which a contact's window is divided. Fields are in the order of sending.
//! `journal/decisions/gossip/regional-gossip.md` has what the removal of each rule costs.

use crate::Summary;

/// A fraction of some bytes.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    numerator: usize,
    denominator: usize,
}

impl Share {
    pub const ALL: Self = Self::new(1, 1);
    pub const HALF: Self = Self::new(1, 2);
    const NONE: Self = Self::new(0, 1);
    const UNLIMITED: Self = Self::new(usize::MAX, 1);

    pub(crate) const fn new(numerator: usize, denominator: usize) -> Self {
        Self { numerator, denominator }
    }

    pub fn scale_bytes(self, byte_count: usize) -> usize {
        (byte_count / self.denominator).saturating_mul(self.numerator)
    }
}

/// What tampered parties can occupy ahead of honest entries, as shares of the window in either direction.
pub struct Limits {
    /// Larger evidence waits for bytes that nothing else needs.
    pub evidence: Share,
    /// A low-traffic or overloaded charger may never have such bytes. It gets further proofs, and then further
    /// accusations, each with a share of the bytes that are left.
    pub large_proofs: Share,
    pub large_accusations: Share,
    /// Statements that the charger of the contact does not request itself, which anyone can claim that another does,
    /// and those that are much larger than the others.
    pub unusual_statements: Share,
    /// A phone cannot check them. One takes about 40 kB. A larger one gets `large_proofs` in some contacts.
    pub decision_proofs: Share,
    /// Revocations, allowances and public records, which only the office can sign.
    pub urgent_records: Share,
    /// Sealed ledger keys. They take about 95 B per charger, so those of 18,000 need three default windows.
    pub key_pages: Share,
    /// The same, for a bandwidth-limited charger. It needs only its own, but may be the only route to another charger.
    pub relayed_key_pages: Share,
    /// A phone's report of missing data, and its request for further records.
    pub history_requests: Share,
    /// Certificates and proposals. More of them follow the entries, if bytes are left.
    pub checkpoints: Share,
    /// The transfer lists of the certificates that a download has sent within [`DownloadPolicy::certificates`].
    pub transfer_lists: Share,
    /// In a short upload, the certificates that are small beside the entries that they add. A new charger needs all.
    pub overdue_certificates: Share,
    /// There, the other certificates of the valleys that the upload does not finalize by statements.
    pub certificates: Share,
    /// All certificates that an overloaded charger lacks, and then their transfer lists, each of the bytes that are left.
    pub overloaded_certificates: Share,
    pub overloaded_transfer_lists: Share,
    /// A low-traffic charger whose certificates are a window of entries behind is treated likewise, if they take no more.
    pub outdated_certificates: Share,
    /// One log, until all others have had their turn.
    pub log: Share,
}

pub const LIMITS: Limits = Limits {
    evidence: Share::new(1, 8),
    large_proofs: Share::new(7, 8),
    large_accusations: Share::HALF,
    unusual_statements: Share::new(1, 64),
    decision_proofs: Share::new(1, 4),
    urgent_records: Share::new(1, 8),
    key_pages: Share::new(1, 3),
    relayed_key_pages: Share::new(1, 512),
    history_requests: Share::new(1, 16),
    checkpoints: Share::new(1, 64),
    transfer_lists: Share::new(1, 32),
    overdue_certificates: Share::HALF,
    certificates: Share::new(1, 16),
    overloaded_certificates: Share::new(3, 4),
    overloaded_transfer_lists: Share::new(1, 3),
    outdated_certificates: Share::new(1, 4),
    log: Share::new(1, 8),
};

/// Typical sizes, from which plans estimate what fits.
pub struct Sizes {
    pub operations_bytes: usize,
    pub authorizations_bytes: usize,
    pub segment_header_bytes: usize,
    /// In a certificate, with its hash.
    pub certified_head_bytes: usize,
}

pub const SIZES: Sizes =
    Sizes { operations_bytes: 8, authorizations_bytes: 20, segment_header_bytes: 88, certified_head_bytes: 37 };

/// Each share is of the bytes that are left at its turn.
#[derive(Clone, Copy)]
pub struct DownloadPolicy {
    /// With less than this share of the window left, the entries that exist nowhere else precede everything.
    pub untaken_entries_threshold: Share,
    /// The entries before an accused one, without which no charger can check the accusation.
    pub accused_prefixes: Share,
    /// The same after 30 days, when only a charger that few phones visit can still lack the conviction.
    pub old_accused_prefixes: Share,
    pub urgent_records: Share,
    /// The records that the nearby chargers need precede the others of `latest_records`, and of `requested_records`.
    pub prefers_local_records: bool,
    pub latest_records: Share,
    pub requested_records: Share,
    pub branches: Share,
    /// Of the window, if the charger holds distant valleys as certified. The latest arrivals go first, and their
    /// transfer lists get a share of their own. Otherwise checkpoints get [`Limits::checkpoints`].
    pub certificates: Option<Share>,
    /// Of the window, likewise. The validators of those valleys still have to reach the office.
    pub distant_statements: Option<Share>,
    /// The entries and statements that reached the charger last. The entries that the phone requests for other chargers
    /// get the rest.
    pub latest_updates: Share,
    /// A factor of the rank of the valleys that the charger follows.
    pub followed_weight: usize,
    /// Of each prefix of `latest_updates`, so that a cut contact brings both; and then of what those leave.
    pub statements: Share,
    /// Entries help the next charger only if they reach back to what it holds. Rather than go back less far than this,
    /// or to leave a gap after its tips, a phone takes fewer valleys.
    pub min_depth_s: i64,
    /// The latest records that exceed their first share, and likewise the requested ones.
    pub further_records: Option<Share>,
    /// One log of those that the phone requests.
    pub requested_log: Share,
}

impl DownloadPolicy {
    const USUAL: Self = Self {
        untaken_entries_threshold: Share::new(1, 32),
        accused_prefixes: Share::new(2, 3),
        old_accused_prefixes: Share::new(1, 16),
        urgent_records: Share::new(1, 8),
        prefers_local_records: false,
        latest_records: Share::new(1, 8),
        requested_records: Share::new(1, 8),
        branches: Share::new(1, 4),
        certificates: None,
        distant_statements: None,
        latest_updates: Share::ALL,
        followed_weight: 1,
        statements: Share::new(1, 3),
        min_depth_s: 24 * 3_600,
        further_records: None,
        requested_log: Share::new(1, 3),
    };
    /// A phone would otherwise carry nearly all records, but only a quarter of the entries and statements. Records can
    /// be slower: they need one trip where finality needs two. See `journal/decisions/gossip/download-order.md`.
    const SHORT_WINDOW: Self = Self {
        prefers_local_records: true,
        latest_records: Share::new(1, 24),
        requested_records: Share::new(1, 48),
        further_records: Some(Share::new(1, 3)),
        ..Self::USUAL
    };
    /// About what a phone with three contacts a day needs to keep up with busy logs.
    const MIN_USUAL_BYTES_PER_LOG: usize = 400;

    /// A window is *short* if it is less than the `daily_bytes` that arrive at the charger, unless those are a burst:
    /// when a road reopens, records are as urgent as entries.
    pub fn is_short(window_bytes: usize, log_count: usize, daily_bytes: usize) -> bool {
        window_bytes < daily_bytes && Self::is_below_usual_size(window_bytes, log_count)
    }

    /// Only in such a window do the shortest codings gain finality for their CPU time.
    pub fn is_below_usual_size(window_bytes: usize, log_count: usize) -> bool {
        window_bytes < log_count * Self::MIN_USUAL_BYTES_PER_LOG
    }

    pub fn select(phone: &Summary, window_bytes: usize, log_count: usize, daily_bytes: usize) -> Self {
        let policy =
            if Self::is_short(window_bytes, log_count, daily_bytes) { Self::SHORT_WINDOW } else { Self::USUAL };
        if phone.lag_entry_count == 0 {
            return policy;
        }
        // The phone fetches for a lagging charger. A tampered one can claim any lag, so fresh updates keep most.
        Self { requested_records: Share::new(1, 4), latest_updates: Share::new(5, 8), ..policy }
    }

    /// Returns the policy of a charger that holds distant valleys as certified. See
    /// `journal/decisions/gossip/distant-valleys.md`.
    pub fn with_distant_valleys(self) -> Self {
        Self {
            prefers_local_records: true,
            // Every charger lacks most records of distant valleys, so a lag does not raise this share.
            requested_records: Self::SHORT_WINDOW.requested_records,
            certificates: Some(Share::new(1, 5)),
            distant_statements: Some(Share::new(1, 16)),
            followed_weight: 3,
            ..self
        }
    }
}

/// Unless it names the window, a share is of the bytes that are left at its turn. What exceeds its share follows the
/// entries.
#[derive(Clone, Copy)]
pub struct UploadPolicy {
    /// The download keeps this share of the window, so that every charger gets its own entries out.
    pub download_reserve: Share,
    pub records: Share,
    /// Of the window: the newest records that the charger lacks, which follow the entries unless they are urgent.
    pub deferred_records: Share,
    /// Of the window.
    pub checkpoints: Share,
    pub statements: Share,
    /// If it is set, statements go valley by valley with the entries, and only if they are this much newer than the
    /// charger's. Otherwise all precede the entries.
    pub min_bundled_lead_minutes: Option<u32>,
    pub branches: Share,
    /// The logs against which this upload brings an accusation, or the charger keeps one.
    pub accused_entries: Share,
    /// If it is set, the statements of distant valleys follow everything else.
    pub distant_statements: Option<Share>,
}

impl UploadPolicy {
    const USUAL: Self = Self {
        download_reserve: Share::new(1, 16),
        records: Share::new(1, 3),
        deferred_records: Share::NONE,
        checkpoints: LIMITS.checkpoints,
        statements: Share::new(1, 3),
        min_bundled_lead_minutes: None,
        branches: Share::new(1, 2),
        accused_entries: Share::new(3, 4),
        distant_statements: None,
    };
    /// Such a charger has little to pass on, and may see no other phone for days. See
    /// `journal/decisions/gossip/quiet-chargers.md`.
    const LOW_TRAFFIC: Self = Self {
        download_reserve: Share::new(1, 64),
        min_bundled_lead_minutes: Some(12 * 60),
        branches: Share::NONE,
        ..Self::USUAL
    };
    /// For a low-traffic charger that is more than a window behind.
    const BANDWIDTH_LIMITED_RESERVE: Share = Share::new(1, 256);
    /// The limit keeps a charger that is overloaded for good applying entries, and not only finalizing them. One that
    /// names its valleys needs none: it then follows fewer, and records precede the entries of the others.
    const DEFERRED_RECORDS: Share = Share::new(3, 2);
    /// A busy charger names its valleys only if it holds distant ones as certified.
    const DISTANT_STATEMENTS: Share = Share::new(1, 8);
    /// The phones that bridge two valleys are those whose uploads would fill a short window.
    const ACCUSED_PREFIX_RESERVE: Share = Share::new(1, 3);

    /// `needs_prefix`: the download has to bring the entries before a newly accused one.
    pub fn select(charger: &Summary, is_bandwidth_limited: bool, needs_prefix: bool) -> Self {
        let mut policy = if charger.is_low_traffic { Self::LOW_TRAFFIC } else { Self::USUAL };
        if is_bandwidth_limited {
            (policy.download_reserve, policy.checkpoints) = (Self::BANDWIDTH_LIMITED_RESERVE, Share::NONE);
        } else if needs_prefix {
            policy.download_reserve = Self::ACCUSED_PREFIX_RESERVE;
        }
        if charger.followed_logs.is_some() && !charger.is_low_traffic {
            policy.distant_statements = Some(Self::DISTANT_STATEMENTS);
        }
        if charger.defers_records {
            policy.deferred_records =
                if charger.followed_logs.is_some() { Share::UNLIMITED } else { Self::DEFERRED_RECORDS };
        }
        policy
    }
}
