//! The encoding of the vote guard: what this node has said about every log.

use std::collections::BTreeMap;

use cowbridge_fba::{Ballot, VotePhase};
use cowbridge_protocol::codec::{Reader, Writer, append_encoding};
use cowbridge_protocol::{ChargerId, DecodeError, Hash, RecordNumber};
use cowbridge_storage::{Disk, load_migrated, save_value};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::guard_files::GuardFile;
use crate::NodeError;
use crate::identity::Fingerprint;

const VOTE_GUARD_VERSION: u16 = 2;
/// With at most this many logs, quorums have little slack and every echo's hash is guarded; otherwise only stopped
/// ones.
pub(super) const MAX_GUARDED_ECHO_COUNT: usize = 32;
/// The low bits of an encoded ballot's first number are one per phase with a claim, and then these.
const STOPPED_BIT: usize = VotePhase::COUNT;
const SEALED_BIT: usize = STOPPED_BIT + 1;
const FLAG_BITS: usize = SEALED_BIT + 1;

pub(super) type ValleyHash = [u8; 6];

/// A valley's index depends on the order in which enrolments arrive, so the guard identifies it by its name.
pub(super) fn hash_valley(name: &str) -> ValleyHash {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(super) struct VoteGuard {
    pub statement_counter: u32,
    #[serde(serialize_with = "serialize_ballots", deserialize_with = "deserialize_ballots")]
    pub ballots: Vec<GuardedBallot>,
    /// Full hashes of up to [`MAX_GUARDED_ECHO_COUNT`] echoes beyond the accepted length. The office replaces stranded
    /// credit only once enough validators name their last echoes, and a fingerprint cannot name a lost branch.
    pub echo_hashes: BTreeMap<ChargerId, Hash>,
    /// Per valley, the plan before which the node knows all to be closed.
    pub first_open_plans: BTreeMap<ValleyHash, RecordNumber>,
}

impl GuardFile for VoteGuard {
    const FILE: &'static str = "vote-guard";

    fn load(disk: &dyn Disk) -> Result<Self, NodeError> {
        load_migrated::<Self, VoteGuardV1>(disk, Self::FILE)?.ok_or(NodeError::NotProvisioned(Self::FILE))
    }

    fn save(&self, disk: &mut dyn Disk) -> Result<(), NodeError> {
        Ok(save_value(disk, Self::FILE, VOTE_GUARD_VERSION, self)?)
    }
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub(super) struct GuardedBallot {
    pub ballot: Ballot,
    /// Indexed by phase. Present where [`Self::has_claim`] holds.
    pub fingerprints: [Option<Fingerprint>; VotePhase::COUNT],
}

impl GuardedBallot {
    /// A tentative claim within the accepted prefix adds nothing to it.
    pub fn has_claim(ballot: &Ballot, phase: VotePhase) -> bool {
        ballot.get_length(phase) > if phase == VotePhase::Accepted { 0 } else { ballot.get_accepted() }
    }

    /// Each length is a difference from the final or the accepted one, which keeps a ballot at about 20 bytes however
    /// long the log grows.
    fn list_encoded_phases() -> impl Iterator<Item = (VotePhase, fn(&Ballot) -> u32)> {
        let tentative_phases = VotePhase::TENTATIVE.map(|phase| (phase, Ballot::get_accepted as _));
        [(VotePhase::Accepted, Ballot::get_finalized as _)].into_iter().chain(tentative_phases)
    }

    fn encode(&self, output: &mut Vec<u8>) {
        let Self { ballot, fingerprints } = self;
        let flags = fingerprints.iter().map(Option::is_some).chain([ballot.is_stopped(), ballot.is_sealed()]);
        append_encoding(
            output,
            &flags.rfold(u64::from(ballot.get_finalized()), |bits, flag| bits << 1 | u64::from(flag)),
        );
        for (phase, get_base) in Self::list_encoded_phases() {
            if let Some(fingerprint) = fingerprints[phase as usize] {
                output.write_varint(ballot.get_length(phase) - get_base(ballot));
                output.extend_from_slice(&fingerprint);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (bits, Self { mut ballot, mut fingerprints }) = (reader.read_value::<u64>()?, Self::default());
        ballot.extend_claim(VotePhase::Accepted, (bits >> FLAG_BITS) as u32);
        ballot.finalize(u32::MAX);
        for (phase, get_base) in Self::list_encoded_phases() {
            let claim: Option<(u32, _)> = (bits >> phase as u8 & 1 == 1).then(|| reader.read_value()).transpose()?;
            ballot.extend_claim(phase, claim.map_or(0, |(lead, _)| get_base(&ballot) + lead));
            fingerprints[phase as usize] = claim.map(|(_, fingerprint)| fingerprint);
        }
        if bits >> STOPPED_BIT & 1 == 1 {
            ballot.stop();
        }
        if bits >> SEALED_BIT & 1 == 1 {
            ballot.seal();
        }
        Ok(Self { ballot, fingerprints })
    }
}

fn serialize_ballots<S: Serializer>(ballots: &[GuardedBallot], serializer: S) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::with_capacity(ballots.len() * super::TYPICAL_GUARDED_BALLOT_BYTES as usize);
    ballots.iter().for_each(|ballot| ballot.encode(&mut bytes));
    serializer.serialize_bytes(&bytes)
}

fn deserialize_ballots<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<GuardedBallot>, D::Error> {
    let mut reader = Reader::new(<&[u8]>::deserialize(deserializer)?);
    let ballots = std::iter::from_fn(|| (!reader.is_empty()).then(|| GuardedBallot::decode(&mut reader)));
    ballots.collect::<Result<_, _>>().map_err(serde::de::Error::custom)
}

#[derive(Deserialize)]
struct VoteGuardV1 {
    statement_counter: u32,
    ballots: Vec<BallotV1>,
    echo_hashes: BTreeMap<ChargerId, Hash>,
}

/// A fingerprint of version 1 has two more bytes of the same hash.
type FingerprintV1 = (Fingerprint, [u8; 2]);

#[derive(Deserialize)]
struct BallotV1 {
    finalized: u32,
    /// `(accepted - finalized) << 1 | is_stopped`.
    accepted_lead: u32,
    accepted: FingerprintV1,
    /// `echoed - accepted`, and its fingerprint.
    echo: Option<(u32, FingerprintV1)>,
}

impl From<BallotV1> for GuardedBallot {
    fn from(BallotV1 { finalized, accepted_lead, accepted, echo }: BallotV1) -> Self {
        let Self { mut ballot, mut fingerprints } = Self::default();
        ballot.extend_claim(VotePhase::Accepted, finalized + (accepted_lead >> 1));
        ballot.finalize(finalized);
        ballot.extend_claim(VotePhase::Echoed, echo.map_or(0, |(lead, _)| ballot.get_accepted() + lead));
        if accepted_lead & 1 == 1 {
            ballot.stop();
        }
        fingerprints[VotePhase::Accepted as usize] =
            Self::has_claim(&ballot, VotePhase::Accepted).then_some(accepted.0);
        fingerprints[VotePhase::Echoed as usize] = echo.map(|(_, fingerprint)| fingerprint.0);
        Self { ballot, fingerprints }
    }
}

impl From<VoteGuardV1> for VoteGuard {
    fn from(VoteGuardV1 { statement_counter, ballots, echo_hashes }: VoteGuardV1) -> Self {
        let ballots = ballots.into_iter().map(Into::into).collect();
        Self { statement_counter, ballots, echo_hashes, first_open_plans: BTreeMap::new() }
    }
}
