//! Public knowledge about chargers, shared by all wallets.

use std::collections::BTreeMap;

use cowbridge_ids::ChargerId;

const EARTH_RADIUS_KM: f64 = 6_371.0;
/// Bounds the work per prediction in a valley of any size.
const MAX_VALLEY_CANDIDATES: usize = 128;
/// Share of the mean traffic assumed for a charger without a figure, such as a new one.
const UNKNOWN_TRAFFIC_SHARE: f64 = 0.5;
/// Typical time from a transfer's entry until a destination in the same valley can sell against the credit.
const TRANSFER_DELAY_S: i64 = 42 * 3_600;
/// Plug-ins, each waiting for the previous one, that carry an entry through two quorum exchanges.
const FINALITY_VISIT_COUNT: f64 = 10.0;

/// What is published about one charger.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Site {
    pub valley: u32,
    /// Latitude and longitude in degrees. A non-finite coordinate counts as unknown.
    pub position: Option<(f32, f32)>,
    /// Past traffic. Zero, negative and non-finite values count as unknown.
    pub daily_sessions: f32,
}

impl Site {
    fn get_known_sessions(&self) -> f64 {
        if self.daily_sessions.is_finite() { f64::from(self.daily_sessions).max(0.0) } else { 0.0 }
    }
}

/// All chargers, indexed by charger number. Chargers beyond the charger map are valid arguments
/// everywhere; they have no valley, position or traffic.
#[derive(Clone, Debug, Default)]
pub struct ChargerMap {
    sites: Vec<Option<Site>>,
    /// Earth-centred coordinates in km.
    points: Vec<Option<[f64; 3]>>,
    /// Daily sessions, known or assumed; always positive.
    traffic: Vec<f64>,
    /// Every charger, by descending traffic.
    busiest: Vec<ChargerId>,
    /// The busiest chargers of each valley.
    valleys: BTreeMap<u32, Vec<ChargerId>>,
    /// 0 if no charger's traffic is known.
    mean_daily_sessions: f64,
}

impl ChargerMap {
    pub fn new(sites: Vec<Site>) -> Self {
        Self::with_gaps(sites.into_iter().map(Some).collect())
    }

    /// `None` is an index without a charger.
    pub fn with_gaps(sites: Vec<Option<Site>>) -> Self {
        let points = sites.iter().map(|&site| convert_to_point(site?.position?)).collect();
        let mut busiest =
            Vec::from_iter(ChargerId::enumerate(&sites).filter_map(|(charger, site)| site.map(|_| charger)));
        let session_sum: f64 = sites.iter().flatten().map(Site::get_known_sessions).sum();
        let mean_daily_sessions = session_sum / busiest.len().max(1) as f64;
        let typical_sessions = if mean_daily_sessions > 0.0 { mean_daily_sessions } else { 1.0 };
        let estimate_sessions = |site: &Site| {
            let sessions = Some(site.get_known_sessions()).filter(|&sessions| sessions > 0.0);
            sessions.unwrap_or(typical_sessions * UNKNOWN_TRAFFIC_SHARE)
        };
        let traffic = Vec::from_iter(sites.iter().map(|site| estimate_sessions(&site.unwrap_or_default())));
        busiest.sort_by(|&a, &b| traffic[b].total_cmp(&traffic[a]));
        let mut charger_map = Self { sites, points, traffic, busiest, mean_daily_sessions, ..Self::default() };
        for &charger in &charger_map.busiest {
            let members = charger_map.valleys.entry(charger_map.sites[charger].unwrap_or_default().valley).or_default();
            if members.len() < MAX_VALLEY_CANDIDATES {
                members.push(charger);
            }
        }
        charger_map
    }

    pub fn get_site(&self, charger: ChargerId) -> Option<&Site> {
        self.sites.get(charger.to_index())?.as_ref()
    }

    /// Returns the straight-line distance, or `None` if either position is unknown.
    pub fn get_distance_km(&self, from: ChargerId, to: ChargerId) -> Option<f64> {
        let a = (*self.points.get(from.to_index())?)?;
        let b = (*self.points.get(to.to_index())?)?;
        Some(libm::sqrt(a.iter().zip(b).map(|(a, b)| (a - b) * (a - b)).sum()))
    }

    /// Returns `candidates` sorted by distance from `from`. Those at an unknown distance come last,
    /// the ones in the valley of `from` before the others.
    pub fn find_nearest(&self, from: ChargerId, candidates: impl IntoIterator<Item = ChargerId>) -> Vec<ChargerId> {
        let valley = self.get_valley_id(from);
        let mut nearest: Vec<ChargerId> = candidates.into_iter().collect();
        nearest.sort_by_cached_key(|&charger| {
            let distance_m = self.get_distance_km(from, charger).map_or(u64::MAX, |km| (km * 1e3) as u64);
            (distance_m, self.get_valley_id(charger) != valley, charger)
        });
        nearest
    }

    /// Returns [`TRANSFER_DELAY_S`], or more where so few phones plug in that updates wait for them.
    pub(crate) fn estimate_transfer_delay_s(&self) -> f64 {
        let interval_s = if self.mean_daily_sessions > 0.0 { 86_400.0 / self.mean_daily_sessions } else { 0.0 };
        (FINALITY_VISIT_COUNT * interval_s).max(TRANSFER_DELAY_S as f64)
    }

    pub(crate) fn get_valley_id(&self, charger: ChargerId) -> Option<u32> {
        self.get_site(charger).map(|site| site.valley)
    }

    pub(crate) fn list_valley_members(&self, valley: u32) -> &[ChargerId] {
        self.valleys.get(&valley).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn get_busiest(&self) -> &[ChargerId] {
        &self.busiest
    }

    /// Divides `weight` among `chargers`, which must be in the charger map, in proportion to their traffic.
    pub(crate) fn divide_by_traffic(
        &self,
        chargers: &[ChargerId],
        weight: f64,
    ) -> impl Iterator<Item = (ChargerId, f64)> {
        let total: f64 = chargers.iter().map(|&charger| self.traffic[charger]).sum();
        chargers.iter().map(move |&charger| (charger, weight * self.traffic[charger] / total))
    }
}

/// Returns Earth-centred coordinates in km, or `None` if a coordinate in degrees is not finite.
pub fn convert_to_point((latitude, longitude): (f32, f32)) -> Option<[f64; 3]> {
    (latitude.is_finite() && longitude.is_finite()).then(|| {
        let (sin_latitude, cos_latitude) = libm::sincos(f64::from(latitude).to_radians());
        let (sin_longitude, cos_longitude) = libm::sincos(f64::from(longitude).to_radians());
        [cos_latitude * cos_longitude, cos_latitude * sin_longitude, sin_latitude].map(|axis| axis * EARTH_RADIUS_KM)
    })
}
