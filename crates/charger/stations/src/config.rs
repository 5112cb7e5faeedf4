//! The `[ocpp]` section of the charger's configuration file.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use serde::Deserialize;

use crate::rating::Rating;

const POWER_RANGE_W: RangeInclusive<u32> = 1_000..=4_000_000;
/// 32 A at 240 V.
const MAX_SINGLE_PHASE_POWER_W: u32 = 7_680;
/// The length of `BasicAuthPassword` in OCPP 2.0.1.
const PASSWORD_LENGTH_RANGE: RangeInclusive<usize> = 16..=40;
/// The size of `AuthorizationKey` in OCPP 1.6, which is entered in hexadecimal.
const MAX_V16_KEY_BYTES: usize = 20;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// It has no default, because only the installer knows which interface faces the stations.
    pub listen: SocketAddr,
    #[serde(default = "get_default::<10>")]
    pub sample_interval_s: u32,
    /// Time from a remote stop until the station opens its contactor.
    #[serde(default = "get_default::<5>")]
    pub stop_latency_s: u32,
    /// Time that a connected station has to report a start, or the stop of a transaction that it no longer runs.
    #[serde(default = "get_default::<180>")]
    pub report_timeout_s: u32,
    /// Time without a message about a session after which it is closed at its last reading.
    #[serde(default = "get_default::<86_400>")]
    pub offline_timeout_s: u32,
    /// Time that a transaction may pause without new energy. It limits the loss if the station reports a false pause.
    #[serde(default = "get_default::<43_200>")]
    pub maximum_pause_s: u32,
    pub stations: Vec<StationConfig>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StationConfig {
    /// The last segment of the station's URL, and its Basic authentication user name.
    pub id: String,
    pub password: Password,
    pub connectors: Vec<ConnectorConfig>,
    /// Asks the station for signed readings. Those that it sends by itself are kept in any case.
    #[serde(default)]
    pub signs_meter_values: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectorConfig {
    /// Site-wide number, which the driver chooses.
    pub number: u16,
    /// `connectorId` in OCPP 1.6, `evseId` in OCPP 2.0.1.
    pub ocpp_id: u32,
    pub maximum_power_w: u32,
    /// If set, charging profiles are in amperes per phase, for stations that accept no limit in watts.
    pub maximum_current_a: Option<u32>,
    /// `numberPhases` of the charging profiles. See [`Self::is_assumed_single_phase`].
    pub phase_count: Option<u32>,
}

/// A station's password, which `Debug` does not print.
#[derive(Clone, Deserialize)]
pub struct Password(pub(crate) String);

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("{field}={value} is outside the range {range:?}")]
    OutOfRange { field: String, value: u32, range: RangeInclusive<u32> },
    #[error("{field}={value} occurs more than once")]
    Duplicate { field: String, value: String },
    #[error("station id={id:?} must have 1 to 48 printable ASCII characters other than ':' and '/'")]
    InvalidStationId { id: String },
    #[error(
        "password of station id={id:?} has {length} characters, expected 16 to 40 (OCPP 1.6: at most 20, or 40 hexadecimal digits)"
    )]
    PasswordLength { id: String, length: usize },
}

impl Config {
    pub fn validate(&self) -> Result<(), ConfigError> {
        check_range("sample_interval_s", self.sample_interval_s, 1..=900)?;
        check_range("stop_latency_s", self.stop_latency_s, 0..=300)?;
        check_range("report_timeout_s", self.report_timeout_s, self.sample_interval_s + 1..=3_600)?;
        check_range("offline_timeout_s", self.offline_timeout_s, self.report_timeout_s..=u32::MAX)?;
        check_range("maximum_pause_s", self.maximum_pause_s, 60..=604_800)?;
        check_range("number of stations", self.stations.len() as u32, 0..=32)?;
        check_unique("station id", self.stations.iter().map(|station| &station.id))?;
        check_unique("connector number", self.list_connectors().map(|(_, connector)| connector.number))?;
        self.stations.iter().try_for_each(StationConfig::validate)
    }

    pub(crate) fn find_station(&self, id: &str) -> Option<&StationConfig> {
        self.stations.iter().find(|station| station.id == id)
    }

    pub(crate) fn find_connector(&self, number: u16) -> Option<(&StationConfig, &ConnectorConfig)> {
        self.list_connectors().find(|(_, connector)| connector.number == number)
    }

    /// Returns how long a station waits for a car after a remote start.
    pub(crate) fn get_plug_timeout_s(&self) -> u32 {
        self.report_timeout_s * 2 / 3
    }

    pub(crate) fn get_sample_timeout_s(&self) -> u64 {
        2 * u64::from(self.sample_interval_s)
    }

    /// A connector that is not configured gets the highest rating of the site.
    pub(crate) fn get_rating(&self, station_id: &str, ocpp_id: Option<u32>) -> Rating {
        let maximum_power_w = match self.find_station(station_id).and_then(|station| station.find_connector(ocpp_id)) {
            Some(connector) => Some(connector.maximum_power_w),
            None => self.list_connectors().map(|(_, connector)| connector.maximum_power_w).max(),
        };
        Rating {
            maximum_power_w: maximum_power_w.unwrap_or(*POWER_RANGE_W.end()),
            sample_timeout_s: self.get_sample_timeout_s(),
        }
    }

    fn list_connectors(&self) -> impl Iterator<Item = (&StationConfig, &ConnectorConfig)> {
        self.stations.iter().flat_map(|station| station.connectors.iter().map(move |connector| (station, connector)))
    }
}

impl StationConfig {
    pub(crate) fn find_connector(&self, ocpp_id: Option<u32>) -> Option<&ConnectorConfig> {
        self.connectors.iter().find(|connector| Some(connector.ocpp_id) == ocpp_id)
    }

    fn validate(&self) -> Result<(), ConfigError> {
        let id = &self.id;
        if !(1..=48).contains(&id.len()) || !id.chars().all(|c| matches!(c, ' '..='~') && !":/".contains(c)) {
            return Err(ConfigError::InvalidStationId { id: id.clone() });
        }
        let length = self.password.0.chars().count();
        if !PASSWORD_LENGTH_RANGE.contains(&length) {
            return Err(ConfigError::PasswordLength { id: id.clone(), length });
        }
        check_unique(&format!("station {id}: ocpp_id"), self.connectors.iter().map(|connector| connector.ocpp_id))?;
        for connector in &self.connectors {
            let format_field = |name| format!("connector {}: {name}", connector.number);
            check_range(&format_field("ocpp_id"), connector.ocpp_id, 1..=255)?;
            check_range(&format_field("maximum_power_w"), connector.maximum_power_w, POWER_RANGE_W)?;
            if let Some(current_a) = connector.maximum_current_a {
                check_range(&format_field("maximum_current_a"), current_a, 6..=3_000)?;
            }
            if let Some(phase_count) = connector.phase_count {
                check_range(&format_field("phase_count"), phase_count, 1..=3)?;
            }
        }
        Ok(())
    }
}

impl ConnectorConfig {
    /// Without `numberPhases`, a station divides a limit in watts among three phases. A connector whose power one phase
    /// can carry is therefore assumed to be single-phase, until its station rejects that or delivers too much.
    pub(crate) fn is_assumed_single_phase(&self) -> bool {
        self.phase_count.is_none()
            && self.maximum_current_a.is_none()
            && self.maximum_power_w <= MAX_SINGLE_PHASE_POWER_W
    }
}

impl Password {
    /// For the technician who enters it into the station.
    pub fn expose_text(&self) -> &str {
        &self.0
    }

    /// Returns false if a station that keeps to the key size of OCPP 1.6 cannot store this password.
    pub(crate) fn is_valid_v16_key(&self) -> bool {
        hex::decode(&self.0).map_or(self.0.len(), |key| key.len()) <= MAX_V16_KEY_BYTES
    }

    /// Compares in constant time. OCPP 1.6 stations hold the key in hexadecimal and may send the decoded bytes.
    pub(crate) fn matches(&self, candidate: &[u8]) -> bool {
        let candidate = blake3::hash(candidate);
        candidate == blake3::hash(self.0.as_bytes())
            || hex::decode(&self.0).is_ok_and(|key| candidate == blake3::hash(&key))
    }

    /// Returns the session's `idTag`: 16 upper-case characters that nobody can predict without the password.
    pub(crate) fn derive_tag(&self, sequence: u32) -> String {
        let key = blake3::derive_key("cowbridge OCPP idTag", self.0.as_bytes());
        hex::encode_upper(&blake3::keyed_hash(&key, &sequence.to_le_bytes()).as_bytes()[..8])
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

fn get_default<const VALUE: u32>() -> u32 {
    VALUE
}

fn check_range(field: &str, value: u32, range: RangeInclusive<u32>) -> Result<(), ConfigError> {
    if range.contains(&value) { Ok(()) } else { Err(ConfigError::OutOfRange { field: field.into(), value, range }) }
}

fn check_unique<T: Copy + Ord + ToString>(field: &str, mut values: impl Iterator<Item = T>) -> Result<(), ConfigError> {
    let mut seen = BTreeSet::new();
    match values.find(|value| !seen.insert(*value)) {
        Some(value) => Err(ConfigError::Duplicate { field: field.into(), value: value.to_string() }),
        None => Ok(()),
    }
}
