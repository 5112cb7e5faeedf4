//! Decides when to stop waiting for a station's start or stop message.

use crate::config::Config;
use crate::link::StationLink;

/// Times are monotonic seconds.
#[derive(Clone, Copy)]
pub(crate) struct ReportTimer {
    pub since: u64,
    polled_at: u64,
    /// The time for which any connection has owed the message.
    connected_s: u64,
    timed_out_at: Option<u64>,
}

impl ReportTimer {
    pub fn new(since: u64) -> Self {
        Self { since, polled_at: since, connected_s: 0, timed_out_at: None }
    }

    /// Returns true if the message is overdue. `link` is the connection that owes it, if any.
    ///
    /// `timeout_s` restarts with each connection, so that the station can first send its queue. A station that keeps
    /// reconnecting gets twice that time in total.
    pub fn poll_overdue(&mut self, link: Option<&mut StationLink>, timeout_s: u64, config: &Config, now: u64) -> bool {
        let polled_at = std::mem::replace(&mut self.polled_at, now);
        if now - self.since > config.offline_timeout_s.into() {
            return true;
        }
        let Some(link) = link else { return false };
        self.connected_s += now - polled_at.max(link.connected_at);
        let waited_s = now - self.since.max(link.connected_at);
        let is_timed_out =
            waited_s > timeout_s || self.connected_s > 2 * timeout_s && waited_s > config.get_sample_timeout_s();
        self.timed_out_at = self.timed_out_at.or(Some(now)).filter(|_| is_timed_out);
        self.timed_out_at.is_some_and(|time| link.queue_probe.poll_drained(time, now))
    }
}
