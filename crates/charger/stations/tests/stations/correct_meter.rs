//! What a correct meter could have measured, given the readings of a faulty one. It shares no code with the model.

/// The rating of the harness's connector.
pub const MAX_WH_PER_S: u64 = 10;

#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub elapsed_s: u64,
    pub value_wh: u64,
}

/// The most that a correct register gains in `duration_s`: 20% above the rating, with 2 s of clock resolution and one
/// step of 100 Wh.
fn compute_limit_wh(duration_s: u64) -> u64 {
    (duration_s + 2) * MAX_WH_PER_S * 12 / 10 + 100
}

/// Returns the energy between two readings, if one correct register can show both.
pub fn measure_rise_wh(earlier: Reading, later: Reading) -> Option<u64> {
    let rise_wh = later.value_wh.checked_sub(earlier.value_wh)?;
    (rise_wh <= compute_limit_wh(later.elapsed_s - earlier.elapsed_s)).then_some(rise_wh)
}

/// Returns the energy of a session that sends the same `readings`, and whose first and last reading are correct.
///
/// Its register either rises from the one to the other, or is reset once, after three consecutive correct readings.
pub fn find_correct_session_wh(readings: &[Reading]) -> Option<u64> {
    let (&first, &last) = (readings.first()?, readings.last()?);
    let measure_across_reset = |run: &[Reading]| {
        measure_rise_wh(run[0], run[1]).and(measure_rise_wh(run[1], run[2]))?;
        let energy_wh = measure_rise_wh(first, run[2])? + measure_rise_wh(Reading { value_wh: 0, ..run[2] }, last)?;
        (energy_wh <= compute_limit_wh(last.elapsed_s)).then_some(energy_wh)
    };
    measure_rise_wh(first, last).or_else(|| readings.windows(3).filter_map(measure_across_reset).max())
}

/// Like [`measure_rise_wh`], but the earlier reading may have taken two sampling intervals to arrive.
fn measure_delayed_rise_wh(earlier: Reading, later: Reading) -> Option<u64> {
    measure_rise_wh(Reading { elapsed_s: earlier.elapsed_s.saturating_sub(20), ..earlier }, later)
}

/// Returns the most energy that a correct register can have measured, if any of `readings` may be foreign, and the
/// register may be reset or offset. A count begins at the first reading, or at consecutive readings that agree: three,
/// or the last two.
pub fn find_longest_count_wh(readings: &[Reading]) -> u64 {
    // The energy up to each reading, if that reading is correct.
    let mut energies_wh: Vec<Option<u64>> = Vec::new();
    for (index, &reading) in readings.iter().enumerate() {
        let run = &readings[index..readings.len().min(index + 3)];
        // A register may stall, and then catch up.
        let is_continued = |pair: &[Reading]| {
            let earlier = if pair[0].value_wh == reading.value_wh { reading } else { pair[0] };
            measure_delayed_rise_wh(earlier, pair[1]).is_some()
        };
        let begins_count = index == 0 || run.windows(2).all(is_continued);
        let earlier_wh = energies_wh.iter().flatten().copied().max().unwrap_or(0);
        let continuations = readings.iter().zip(&energies_wh);
        let continued_wh = continuations
            .filter_map(|(&earlier, &energy_wh)| Some(energy_wh? + measure_delayed_rise_wh(earlier, reading)?));
        let energy_wh = continued_wh.chain(begins_count.then_some(earlier_wh)).max();
        energies_wh.push(energy_wh.map(|energy_wh| energy_wh.min(compute_limit_wh(reading.elapsed_s))));
    }
    energies_wh.into_iter().flatten().max().unwrap_or(0)
}

#[test]
fn count_includes_only_possible_rises() {
    for (values_wh, expected_wh) in [
        (&[5_000, 70, 5_200][..], 200),
        (&[5_000, 5_100, 9_000, 9_100, 9_200], 300),
        (&[5_000, 9_000, 9_100, 70, 5_010], 10),
        (&[0, 120_000, 120_000], 0),
    ] {
        let readings = (0..).zip(values_wh).map(|(index, &value_wh)| Reading { elapsed_s: 10 * index, value_wh });
        assert_eq!(find_longest_count_wh(&Vec::from_iter(readings)), expected_wh, "values_wh={values_wh:?}");
    }
}

#[test]
fn only_possible_readings_have_a_correct_session() {
    for (values_wh, expected_wh) in [
        (&[5_000, 70, 5_200][..], Some(200)),
        (&[5_000, 5_100, 5_200, 40], Some(240)),
        (&[5_000, 5_100, 5_365], None),
        (&[5_000, 0, 5_200, 40], None),
    ] {
        let readings = (0..).zip(values_wh).map(|(index, &value_wh)| Reading { elapsed_s: 10 * index, value_wh });
        assert_eq!(find_correct_session_wh(&Vec::from_iter(readings)), expected_wh, "values_wh={values_wh:?}");
    }
}
