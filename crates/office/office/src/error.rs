use cowbridge_node::NodeError;
use cowbridge_protocol::{ChargerId, DriverId, LedgerFormat, Publication, RecordNumber};

#[derive(Debug, thiserror::Error)]
pub enum OfficeError {
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("the secure directory belongs to a charger, not to the office")]
    NotOffice,
    #[error(
        "the office lacks {missing_count} records that it has signed; restore a newer backup, or sync with a charger"
    )]
    Recovering { missing_count: u64 },
    #[error("record={0} does not have this office's signature")]
    InvalidRecord(RecordNumber),
    #[error(
        "the data directory lacks final entries of {log_count} logs; restore a newer backup, or sync with a charger"
    )]
    LedgerIncomplete { log_count: usize },
    #[error("the account of driver={0} is closed")]
    AccountClosed(DriverId),
    #[error("the account of driver={0} must be blocked before it is closed")]
    NotBlocked(DriverId),
    #[error("driver={0} is not enrolled")]
    UnknownDriver(DriverId),
    #[error("this wallet's key is not the current key of any driver")]
    UnknownKey,
    #[error("this key has been enrolled before; create a new wallet")]
    KeyReused,
    #[error("charger={0} is unknown, retired or convicted")]
    UnusableCharger(ChargerId),
    #[error("charger {0:?} was reported stolen and gets no ledger key again; enrol the machine under a new name")]
    StolenCharger(String),
    #[error("a charger named {0:?} is already enrolled")]
    DuplicateCharger(String),
    #[error(
        "the key of charger {0:?} has already been issued; if that machine is lost or wiped, use `office replace-charger`"
    )]
    KeyIssued(String),
    #[error(
        "this office was restored or copied, or has rebooted without a mirror, and cannot tell whether charger {0:?} was issued; pass \
         --never-issued if you are sure that it was not, or else use `office replace-charger`"
    )]
    KeyPossiblyIssued(String),
    #[error(
        "{charger_count} chargers have not reported that they read ledger format {format}; `office fleet` lists them"
    )]
    ChargersNotUpgraded { format: LedgerFormat, charger_count: usize },
    #[error("the office must have heard of a running charger, and of none with a release before 0.3.0")]
    NoCurrentChargers,
    #[error(
        "cannot publish {file_count} release files of {byte_count} bytes; the limit is {} files and {} bytes in all",
        Publication::MAX_FILE_COUNT,
        Publication::MAX_BYTES
    )]
    PublicationTooLarge { file_count: usize, byte_count: u64 },
    #[error(
        "the enrolment is not accepted yet: {acknowledgement_count} of the required {required_count} validators have \
         acknowledged the reservation of index={charger}, which keeps any copy of this office from using it too. Nothing \
         else has changed. Repeat the command with the same request once phones have been to the validators and back. \
         Validators that run release 0.3.0 or earlier never acknowledge it: upgrade them first, or pass --only-office if no \
         other copy of this office has enrolled a charger that this one does not know"
    )]
    EnrollmentNotAccepted { charger: ChargerId, acknowledgement_count: usize, required_count: usize },
    #[error(
        "the validators of valley {0:?} are lost or retiring, so the sales of a new charger would never become final; \
         first report each lost charger with `office retire`, and choose other validators with `office validators publish`"
    )]
    ValidatorsLost(String),
    #[error(
        "no charger index is free for this office; a cooperative has {} of them, or {} until ledger format 4 is active, \
         and retired chargers keep theirs",
        cowbridge_protocol::MAX_CHARGER_COUNT - 1,
        cowbridge_protocol::MAX_FORMAT_3_CHARGER_COUNT
    )]
    RosterFull,
    #[error(
        "roads can be declared once ledger format 4 is active; `office fleet` lists the chargers that need an upgrade"
    )]
    RoadsNeedFormat,
    #[error("ledger format {0} is not active; upgrade the chargers, and run `office activate-format`")]
    InactiveFormat(LedgerFormat),
    #[error("cannot abandon the log of charger={charger:?}: {reason}")]
    NotAbandonable { charger: String, reason: &'static str },
    #[error("cannot publish the plan for valley {valley:?}: {reason}")]
    InvalidPlan { valley: String, reason: String },
    #[error("cap_wh={cap_wh} for charger={charger} exceeds the limit of 2.1 GWh")]
    AllowanceTooLarge { charger: ChargerId, cap_wh: u32 },
    #[error("cannot change the outages of charger {charger:?}: {reason}")]
    InvalidOutage { charger: String, reason: &'static str },
    #[error("reserve_percent={reserve_percent} exceeds 100")]
    ReserveTooLarge { reserve_percent: u8 },
    #[error("driver={driver} has had {grant_count} grants from the reserve within a day; repeat the request tomorrow")]
    TooManyReserveGrants { driver: DriverId, grant_count: usize },
    #[error("the office is on hold: {0}")]
    OnHold(crate::Hold),
    #[error("the grant is invalid: {0}")]
    InvalidGrant(&'static str),
    #[error("reference={reference:?} has already credited driver={driver} with amount_wh={amount_wh}")]
    ReferenceReused { reference: String, driver: DriverId, amount_wh: u64 },
}
