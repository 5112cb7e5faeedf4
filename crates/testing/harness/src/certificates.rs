//! Signs any checkpoint with chargers' keys, and lets real chargers certify their logs.

use cowbridge_fba::{CertifiedPrefix, PlanId};
use cowbridge_ledger::Citations;
use cowbridge_phone::Phone;
use cowbridge_protocol::{
    ChargerId, Checkpoint, CheckpointHead, CheckpointSignature, Claim, DriverId, ROUND_MINUTES, WireCertificate,
};
use cowbridge_storage::MemoryDisk;

use crate::{Cooperative, Founding, Machine, derive_key};

pub const ROUND_S: i64 = 60 * ROUND_MINUTES as i64;
/// Enough for a live proposer in every valley, and then for its certificate to spread.
const MAX_CERTIFICATION_ROUND_COUNT: usize = 12;
/// For a certificate, the request for its snapshot, and the pieces.
const ENTRYLESS_TOUR_COUNT: usize = 3;

impl Founding {
    /// Returns a checkpoint of `claims`, which ascend by log, with all hashes and no signature. It is of round 0 and of
    /// the valley of the first log.
    pub fn draft_certificate(
        &self,
        plan: PlanId,
        proposer: ChargerId,
        claims: &[(ChargerId, Claim)],
    ) -> WireCertificate {
        let hashes = Vec::from_iter(claims.iter().map(|(_, claim)| claim.hash));
        let describe_log =
            |&(log, Claim { length, .. })| CheckpointHead { log, prefix: CertifiedPrefix { length, next_plan: plan } };
        let checkpoint = Checkpoint {
            valley: self.get_directory().get_charger(claims[0].0).expect("the log is a founding one").valley.clone(),
            plan,
            round: 0,
            proposer,
            heads: claims.iter().map(describe_log).collect(),
            heads_digest: Checkpoint::digest_hashes(&hashes),
            commitments: Vec::new(),
        };
        WireCertificate {
            checkpoint: checkpoint.into(),
            hashes: hashes.into_iter().map(Some).collect(),
            signatures: Vec::new(),
        }
    }

    /// Returns `draft` with the signatures of `signers`.
    pub fn sign_certificate(
        &self,
        draft: &WireCertificate,
        signers: impl IntoIterator<Item = ChargerId>,
    ) -> WireCertificate {
        let sign = |signer: ChargerId| {
            let signed = derive_key("charger", signer.0).sign(self.get_network(), Checkpoint::clone(&draft.checkpoint));
            CheckpointSignature { signer, signature: signed.signature }
        };
        WireCertificate { signatures: signers.into_iter().map(sign).collect(), ..draft.clone() }
    }
}

impl Machine {
    /// Returns the checkpoint of the charger's certificate of the valley of `log`.
    pub fn find_certified_checkpoint(&self, log: ChargerId) -> Option<&Checkpoint> {
        let valley = self.get_node().get_replica().get_directory().get_valleys().find_valley(log)?;
        Some(self.get_node().get_checkpoints().get_valley(valley).get_certificate()?.get_checkpoint())
    }
}

impl Cooperative {
    /// Lets a phone tour `chargers` that loses its cached entries before each visit. So it carries only their
    /// certificates, transfer lists, snapshots, statements and records.
    pub fn gossip_without_entries(&mut self, chargers: &[ChargerId]) {
        let disk = MemoryDisk::new();
        let mut other_phone = self.founding.create_phone(DriverId(99), &disk);
        std::mem::swap(&mut self.courier, &mut other_phone);
        for &charger in chargers.iter().cycle().take(ENTRYLESS_TOUR_COUNT * chargers.len()) {
            let exchange = self.run_relay_contact(charger);
            assert!(exchange.outcome.is_synced, "charger={charger}: {exchange:?}");
            self.courier.save_relay(self.time).unwrap();
            let files = disk.list_files().into_iter().filter(|file| file.starts_with("relay-segments"));
            files.for_each(|file| disk.discard_file(&file));
            self.courier = Phone::open(self.founding.region.clone(), Box::new(disk.clone())).unwrap();
        }
        self.courier = other_phone;
    }

    /// Advances the clock by one round of checkpoints, and lets `chargers` gossip.
    pub fn run_round(&mut self, chargers: &[ChargerId]) {
        self.time += ROUND_S;
        self.gossip_among(chargers);
    }

    /// Runs rounds until each of `chargers` has certificates of all that is final at it. Returns their number.
    #[track_caller]
    pub fn certify_among(&mut self, chargers: &[ChargerId]) -> usize {
        let is_certified = |machine: &Machine| {
            let replica = machine.get_node().get_replica();
            replica.list_log_ids().all(|log| {
                machine.find_certified_checkpoint(log).map_or(0, |it| it.get_length(log))
                    >= replica.get_final_length(log)
            })
        };
        let round_count = (1..=MAX_CERTIFICATION_ROUND_COUNT).find(|_| {
            self.run_round(chargers);
            chargers.iter().all(|&charger| is_certified(&self.machines[charger]))
        });
        round_count.expect("final entries remain without a certificate")
    }
}
