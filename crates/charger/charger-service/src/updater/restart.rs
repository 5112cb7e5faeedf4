//! Chooses the moment at which another build takes over.

use std::time::Duration;

use cowbridge_charger::Charger;

/// The sessions of a charger with several connectors can overlap without end.
const IDLE_TIMEOUT: Duration = Duration::from_secs(86_400);

/// Returns whether a restart that has been due for `wait_duration` may happen now. Open sessions survive it.
pub(super) fn can_restart(charger: &Charger, wait_duration: Duration) -> bool {
    if wait_duration < IDLE_TIMEOUT { charger.is_idle() } else { charger.is_between_contacts() }
}

#[cfg(test)]
mod tests {
    use cowbridge_harness::Cooperative;
    use cowbridge_protocol::{ChargerId, DriverId};

    use super::*;

    #[test]
    fn open_session_delays_a_restart_for_a_day_at_most() {
        let mut cooperative = Cooperative::default();
        assert!(can_restart(&cooperative.machines[0].charger, Duration::ZERO));
        cooperative.plug_in(DriverId(0), ChargerId(0), 100, usize::MAX).outcome.sale.unwrap().unwrap();
        let charger = &cooperative.machines[0].charger;
        assert_eq!([23, 24].map(|hours| can_restart(charger, Duration::from_secs(hours * 3_600))), [false, true]);
    }
}
