//! What the technician says about a site, and the part of `charger.toml` that follows from it.

use std::net::SocketAddr;
use std::str::FromStr;

use cowbridge_stations::{Config, ConfigError, StationConfig};
use serde::Deserialize;

use crate::{ChargerConfig, Meter};

pub struct Site {
    /// For phones.
    pub listen: SocketAddr,
    /// `None` bills every session its whole payment.
    pub stations: Option<StationNetwork>,
}

impl Site {
    /// Returns whether `config` has these addresses, stations and ratings.
    pub fn matches_config(&self, config: &ChargerConfig) -> bool {
        let describe_station = |station: &StationConfig| Station {
            id: station.id.clone(),
            ratings_w: station.connectors.iter().map(|connector| connector.maximum_power_w).collect(),
        };
        let stations = match &config.meter {
            Meter::Full { .. } => None,
            Meter::Ocpp(Config { listen, stations, .. }) => {
                Some(StationNetwork { listen: *listen, stations: stations.iter().map(describe_station).collect() })
            }
        };
        self.listen == config.listen && self.stations == stations
    }
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Station {
    id: String,
    /// Per connector.
    ratings_w: Vec<u32>,
}

impl FromStr for Station {
    type Err = String;

    /// Parses `ID=KW+KW`. A comma is refused: `22,11` could be one rating or two.
    fn from_str(text: &str) -> Result<Self, String> {
        let advice = "expected the station's ID and each connector's power in kW, such as north=22+7.4";
        let (id, ratings) = text.rsplit_once('=').ok_or(advice)?;
        let parse_rating = |rating: &str| {
            let power_kw = rating.to_lowercase().trim().trim_end_matches("kw").trim_end().parse::<f64>().ok();
            let power_kw = power_kw.filter(|power_kw| power_kw.is_finite() && *power_kw > 0.0);
            power_kw.map(|it| (it * 1_000.0).round() as u32).ok_or_else(|| format!("power={rating:?}: {advice}"))
        };
        Ok(Self { id: id.trim().into(), ratings_w: ratings.split('+').map(parse_rating).collect::<Result<_, _>>()? })
    }
}

#[derive(Eq, PartialEq)]
pub struct StationNetwork {
    listen: SocketAddr,
    stations: Vec<Station>,
}

impl StationNetwork {
    pub fn new(listen: SocketAddr, stations: Vec<Station>) -> Result<Self, ConfigError> {
        #[derive(Deserialize)]
        struct Section {
            ocpp: Config,
        }
        let network = Self { listen, stations };
        let section: Section = toml::from_str(&network.format_section(None)).expect("the section quotes all text");
        section.ocpp.validate().map(|()| network)
    }

    /// Returns the `[ocpp]` section, with connectors numbered from 1. A station in `old_config` keeps its password.
    pub(super) fn format_section(&self, old_config: Option<ChargerConfig>) -> String {
        let old_stations = match old_config.map(|config| config.meter) {
            Some(Meter::Ocpp(ocpp)) => ocpp.stations,
            _ => Vec::new(),
        };
        let (mut text, mut numbers) = (format!("\n[ocpp]\nlisten = \"{}\"\n", self.listen), 1..);
        for station in &self.stations {
            let password = match old_stations.iter().find(|old_station| old_station.id == station.id) {
                Some(old_station) => old_station.password.expose_text().into(),
                // Both versions of OCPP accept 20 hexadecimal digits.
                None => hex::encode(rand::random::<[u8; 10]>()),
            };
            let [id, password] = [&station.id, &password].map(|text| toml::Value::from(text.as_str()));
            text += &format!("\n[[ocpp.stations]]\nid = {id}\npassword = {password}\nconnectors = [\n");
            for ((ocpp_id, power_w), number) in (1..).zip(&station.ratings_w).zip(&mut numbers) {
                text += &format!("    {{ number = {number}, ocpp_id = {ocpp_id}, maximum_power_w = {power_w} }},\n");
            }
            text += "]\n";
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ratings_are_read_with_units_and_refused_if_ambiguous() {
        let expected = Station { id: "north".into(), ratings_w: vec![22_000, 7_400] };
        assert_eq!("north = 22 kW + 7.4KW".parse(), Ok(expected));
        for text in ["north", "north=", "north=22,11", "north=22+", "north=-3", "north=inf", "north=2x22"] {
            let error = text.parse::<Station>().unwrap_err();
            assert!(error.ends_with("power in kW, such as north=22+7.4"), "text={text}: {error}");
        }
    }
}
