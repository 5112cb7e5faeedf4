//! The distances between valleys, by the positions in the roster.

use cowbridge_protocol::{Directory, Valley, ValleyIndex};

/// Indexed by valley. A valley has no centre if none of its chargers has a position.
#[derive(Default)]
pub(crate) struct ValleyCentres(Vec<Option<[f64; 3]>>);

/// Returns the mean of the positions of the chargers in `valley`, as a point in the unit sphere.
fn compute_centre(valley: &Valley, directory: &Directory) -> Option<[f64; 3]> {
    let (mut sum, mut count) = ([0.0; 3], 0.0);
    for &id in &valley.logs {
        let Some((latitude, longitude)) = directory.get_charger(id).and_then(|info| info.position) else { continue };
        let [(sin_latitude, cos_latitude), (sin_longitude, cos_longitude)] =
            [latitude, longitude].map(|degrees| libm::sincos(f64::from(degrees).to_radians()));
        let point = [cos_latitude * cos_longitude, cos_latitude * sin_longitude, sin_latitude];
        (sum, count) = (std::array::from_fn(|axis| sum[axis] + point[axis]), count + 1.0);
    }
    (count > 0.0).then(|| sum.map(|coordinate| coordinate / count))
}

impl ValleyCentres {
    pub fn new(directory: &Directory) -> Self {
        Self(directory.get_valleys().list_valleys().map(|(_, valley)| compute_centre(valley, directory)).collect())
    }

    pub fn measure_squared_distance(&self, from: ValleyIndex, to: ValleyIndex) -> Option<f64> {
        let [from, to] = [from, to].map(|valley| self.0.get(usize::from(valley)).copied().flatten());
        Some(from?.iter().zip(to?).map(|(from, to)| (from - to) * (from - to)).sum())
    }
}
