//! Enrolling chargers, and issuing each one's key to one machine.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
use cowbridge_node::Identity;
use cowbridge_office::{
    ChargerLifecycle, IndexReservations, KeyIssues, LedgerKeyChanger, LogStarter, OfficeError, ReservationStatus,
};
use cowbridge_protocol::{ChargerId, ChargerInfo, Directory, PublicKey};
use cowbridge_runtime::installation::{InstallationContent, InstallationFile, InstallationRequest, SealedIdentity};
use cowbridge_runtime::{FileFormat, PortableFile};
use cowbridge_storage::FileDisk;
use cowbridge_sync::Peer;
use cowbridge_treasury::RecordIndex;
use serde::{Deserialize, Serialize};

use crate::directory::{UNISSUED_DIRECTORY, UnissuedKey};
use crate::{Command, Context};

/// The issued identities, which only their machines can read, so that a lost answer can be written again.
pub(crate) const ISSUED_DIRECTORY: &str = "issued";

/// A reservation that is not accepted by then is signed anew: a validator that stored it under release 0.3.0 never
/// reads it.
const RESERVATION_RENEWAL_S: u64 = 7 * 86_400;

/// Seals the charger's key to the machine of `request`. Repeating it with the same request returns an equivalent file.
#[derive(Deserialize, Serialize)]
pub struct EnrollCharger {
    pub name: String,
    pub request: InstallationRequest,
    /// Required for a charger that is not in the roster yet.
    pub valley: Option<String>,
    /// Latitude and longitude, in degrees.
    pub position: Option<(f32, f32)>,
    /// The caller's word that no lost copy of the office has issued this founding charger's key.
    pub is_never_issued: bool,
    /// The caller's word that no other copy of the office enrols chargers, or has enrolled any that this one does not
    /// know.
    pub is_only_office: bool,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct IssuedCharger {
    pub charger: String,
    pub index: ChargerId,
    /// An encoded [`InstallationFile`]. It leaves only as the reply, after the mirror has the record of its issue.
    #[serde(with = "hex")]
    pub file_bytes: Vec<u8>,
}

impl Command for EnrollCharger {
    type Output = IssuedCharger;

    fn run(self, context: &mut Context) -> anyhow::Result<IssuedCharger> {
        let (name, mut issuer) = (self.name, KeyIssuer::new(context, &self.request)?);
        let enrolled_charger = issuer.get_directory().find_charger(&name);
        issuer.require_unused_request(enrolled_charger)?;
        let info = enrolled_charger.and_then(|charger| issuer.get_directory().get_charger(charger));
        ensure!(
            self.position.is_none() || info.is_none_or(|info| info.position == self.position),
            "charger {name:?} is in the roster, which fixes its position; omit --latitude and --longitude, and give a \
             missing position to `office import-chargers`"
        );
        let charger = match (enrolled_charger, self.valley) {
            (Some(charger), _) => charger,
            (None, Some(valley)) => issuer.enroll_charger(name, valley, self.position, 0.0, self.is_only_office)?,
            (None, None) => bail!("charger {name:?} is not in the roster; pass --valley to enrol it"),
        };
        issuer.answer_request(charger, self.is_never_issued)
    }
}

pub(crate) fn check_name(field: &str, text: &str) -> anyhow::Result<()> {
    let is_valid = (1..=128).contains(&text.len()) && text.trim() == text && !text.contains(char::is_control);
    ensure!(is_valid, "{field}={text:?} must have 1 to 128 bytes, no control character and no outer space");
    Ok(())
}

/// Answers one machine's request.
pub(crate) struct KeyIssuer<'a, 'b> {
    context: &'a mut Context<'b>,
    request: &'a InstallationRequest,
    /// The charger with which the request has been answered before.
    installed_charger: Option<ChargerId>,
}

impl<'a, 'b> KeyIssuer<'a, 'b> {
    pub fn new(context: &'a mut Context<'b>, request: &'a InstallationRequest) -> anyhow::Result<Self> {
        let installed_charger = KeyIssues::new(&context.books.office).find_installed_charger(&request.get_key())?;
        Ok(Self { context, request, installed_charger })
    }

    fn get_directory(&self) -> &Directory {
        self.context.books.office.get_node().get_replica().get_directory()
    }

    /// Fails if the request has been answered with any charger but `expected`. A machine can open only one answer.
    pub fn require_unused_request(&self, expected: Option<ChargerId>) -> anyhow::Result<()> {
        let Some(charger) = self.installed_charger.filter(|&id| Some(id) != expected) else { return Ok(()) };
        let name = self.get_directory().format_charger(charger);
        bail!("this request has been answered with charger {name:?}; each machine makes its own with `charger install`")
    }

    pub fn enroll_charger(
        &mut self,
        name: String,
        valley: String,
        position: Option<(f32, f32)>,
        daily_sessions: f32,
        is_only_office: bool,
    ) -> anyhow::Result<ChargerId> {
        check_name("name", &name)?;
        check_name("valley", &valley)?;
        if let Some((latitude, longitude)) = position {
            let is_valid = latitude.abs() <= 90.0 && longitude.abs() <= 180.0;
            ensure!(is_valid, "latitude={latitude} and longitude={longitude} must be within 90 and 180 degrees of 0");
        }
        let key = match self.needs_reservation(is_only_office) {
            true => self.require_reservation()?,
            false => self.context.directory.create_charger_key()?,
        };
        let info = ChargerInfo { name, key, valley, position, daily_sessions };
        Ok(ChargerLifecycle::new(&mut self.context.books.office).enroll_charger(info, self.context.time)?.0)
    }

    fn needs_reservation(&self, is_only_office: bool) -> bool {
        !is_only_office && !IndexReservations::new(&self.context.books.office).is_original_office()
    }

    /// Returns whether [`Self::enroll_charger`] would only reserve an index, or find that reservation unaccepted.
    pub fn is_awaiting_acceptance(&self, is_only_office: bool) -> bool {
        self.needs_reservation(is_only_office) && !self.find_reservation().is_some_and(|status| status.is_accepted())
    }

    /// A restored office may lack the secret key of a reservation.
    fn find_reservation(&self) -> Option<ReservationStatus> {
        let statuses = IndexReservations::new(&self.context.books.office).list_statuses(self.request.get_key());
        let statuses = statuses.filter(|status| self.context.directory.get_key_path(&status.reservation.key).exists());
        let is_recent =
            |status: &ReservationStatus| self.context.time.abs_diff(status.reservation.time) < RESERVATION_RENEWAL_S;
        statuses.filter(|status| status.is_accepted() || is_recent(status)).max_by_key(ReservationStatus::is_accepted)
    }

    /// Returns the key of this request's accepted reservation. If there is no open one, it signs one, which outlasts
    /// the error.
    fn require_reservation(&mut self) -> anyhow::Result<PublicKey> {
        if self.find_reservation().is_none() {
            let (key, machine_key) = (self.context.directory.create_charger_key()?, self.request.get_key());
            ChargerLifecycle::new(&mut self.context.books.office).reserve_index(key, machine_key, self.context.time)?;
            self.context.books.office.commit()?;
        }
        let status = self.find_reservation().context("the new reservation is missing")?;
        let ReservationStatus { reservation, acknowledgement_count, required_count } = status;
        ensure!(
            status.is_accepted(),
            OfficeError::EnrollmentNotAccepted { charger: reservation.charger, acknowledgement_count, required_count }
        );
        Ok(reservation.key)
    }

    pub fn answer_request(&mut self, charger: ChargerId, is_never_issued: bool) -> anyhow::Result<IssuedCharger> {
        let directory = self.context.directory;
        let shared_config = toml::to_string(&directory.read_config()?)?;
        let app_url = directory.read_app_config()?.map(|config| config.url);
        if self.installed_charger != Some(charger) {
            self.record_issue(charger, is_never_issued)?;
        }
        let (identity, office) = (self.seal_identity(charger)?, &self.context.books.office);
        directory.publish_genesis(&directory.build_genesis(office, None)?)?;
        let (request, genesis) = (self.request.clone(), directory.build_genesis(office, Some(charger))?);
        let content = InstallationContent { request, identity, genesis, shared_config, app_url };
        let Identity { network, secret_key, .. } = office.get_node().get_identity();
        let file_bytes = InstallationFile(secret_key.sign(network, content)).encode_file();
        Ok(IssuedCharger { charger: self.get_directory().format_charger(charger), index: charger, file_bytes })
    }

    fn get_key_path(&self, charger: ChargerId) -> anyhow::Result<PathBuf> {
        Ok(self.context.directory.get_key_path(self.get_directory().get_key(charger)?))
    }

    /// Makes this request the only one that can get the key.
    fn record_issue(&mut self, charger: ChargerId, is_never_issued: bool) -> anyhow::Result<()> {
        let (name, has_key) = (self.get_directory().format_charger(charger), self.get_key_path(charger)?.exists());
        let is_founding = self.get_directory().get_enrollment(charger).is_none();
        let (office, time) = (&mut self.context.books.office, self.context.time);
        KeyIssues::new(office).require_unissued_key(charger)?;
        ensure!(office.get_node().is_active(charger), "charger {name:?} is retired; use `office replace-charger`");
        ensure!(
            has_key,
            "the key of charger {name:?} has already been issued, or the restored backup is from a release before 0.3.0 \
             and lacks it; use `office replace-charger`"
        );
        ensure!(
            !is_founding || ChargerLifecycle::new(office).claim_founding_key(charger) || is_never_issued,
            OfficeError::KeyPossiblyIssued(name)
        );
        LedgerKeyChanger::new(office).sign_installed_keys(charger, time)?;
        LogStarter::new(office).start_log(charger, time)?;
        ChargerLifecycle::new(office).sign_key_issue(charger, self.request.get_key(), time)?;
        Ok(office.commit().map(drop)?)
    }

    /// Replaces the unissued key by the sealed identity, unless an earlier call has.
    fn seal_identity(&self, charger: ChargerId) -> anyhow::Result<SealedIdentity> {
        let (office_path, key_path) = (&self.context.directory.path, self.get_key_path(charger)?);
        let sealed_path = office_path.join(ISSUED_DIRECTORY).join(hex::encode(self.request.get_key()));
        if key_path.exists() {
            let identity = Identity {
                peer: Peer::Charger(charger),
                secret_key: UnissuedKey::read(&key_path)?.0,
                enrollment: self.get_directory().get_enrollment(charger).cloned(),
                ..self.context.books.office.get_node().get_identity().clone()
            };
            FileDisk::open(&office_path.join(ISSUED_DIRECTORY))?;
            self.request.seal_identity(&identity).write(&sealed_path)?;
            fs::remove_file(&key_path)
                .and_then(|()| File::open(office_path.join(UNISSUED_DIRECTORY))?.sync_all())
                .with_context(|| format!("cannot remove {}", key_path.display()))?;
        }
        // The treasury takes it to the mirror.
        let (records, machine_key) = (RecordIndex::new(&self.context.books.treasury), self.request.get_key());
        if sealed_path.exists() {
            records.store_sealed_identity(machine_key, &SealedIdentity::read(&sealed_path)?.encode_file())?;
        }
        let bytes = records.find_sealed_identity(machine_key)?.context(
            "this request was answered before the office was restored; use that file, or else empty the machine's secure \
             directory, and pass its new request to `office replace-charger`",
        )?;
        Ok(SealedIdentity::decode_file(&bytes)?)
    }
}
