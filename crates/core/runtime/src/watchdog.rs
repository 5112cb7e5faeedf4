//! systemd's readiness notification and watchdog. Without systemd, both do nothing.

use std::thread;
use std::time::Duration;

use sd_notify::NotifyState;

/// The checks within one `WatchdogSec`.
const CHECK_COUNT: u32 = 4;
/// The `TimeoutStartSec` of the charger's unit.
const START_TIMEOUT: Duration = Duration::from_secs(15 * 60);

fn notify_systemd(state: NotifyState) {
    if let Err(error) = sd_notify::notify(false, &[state]) {
        tracing::warn!(%error, "cannot notify systemd");
    }
}

/// Restarts the watchdog's timer with the timeout of a start, for a process that is about to open its stores again. The
/// next [`start_watchdog`] restores the unit's timeout.
pub fn extend_watchdog_for_start() {
    restart_watchdog_timer(START_TIMEOUT);
}

/// Restarts the watchdog's timer with `timeout`, until the next call or [`start_watchdog`].
pub fn restart_watchdog_timer(timeout: Duration) {
    if sd_notify::watchdog_enabled(false, &mut 0) {
        notify_systemd(NotifyState::Custom(&format!("WATCHDOG_USEC={}", timeout.as_micros())));
    }
}

/// Reports that the service is ready, and then resets the watchdog's timer each time `wait_until_responsive` returns.
pub fn start_watchdog(mut wait_until_responsive: impl FnMut() + Send + 'static) {
    notify_systemd(NotifyState::Ready);
    let mut timeout_us = 0;
    if sd_notify::watchdog_enabled(false, &mut timeout_us) {
        restart_watchdog_timer(Duration::from_micros(timeout_us));
        thread::spawn(move || {
            loop {
                wait_until_responsive();
                notify_systemd(NotifyState::Watchdog);
                thread::sleep(Duration::from_micros(timeout_us) / CHECK_COUNT);
            }
        });
    }
}
