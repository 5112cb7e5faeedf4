//! Establishes that a connection works and that its station has nothing left to send.
//!
//! Silence proves neither: the link may be dead, or this process may have been paused with messages in its socket. A
//! station sends its next queued call once the previous one is answered, so none is waiting if round trips of our own
//! pass without one.

/// A station may answer one probe before it sends its next call.
const QUIET_ROUND_TRIP_COUNT: u8 = 2;

/// Times are monotonic seconds.
#[derive(Default)]
pub(crate) struct QueueProbe {
    /// Everything that the station had to send before this time has arrived.
    drained_at: Option<u64>,
    attempt: Option<Attempt>,
}

#[derive(Default)]
struct Attempt {
    started_at: u64,
    due_at: u64,
    quiet_count: u8,
    /// True if the station has sent a call since the last probe.
    has_new_call: bool,
    first_call_at: Option<u64>,
}

impl QueueProbe {
    pub fn is_drained(&self, since: u64) -> bool {
        self.drained_at >= Some(since)
    }

    /// Like [`Self::is_drained`], but starts probing if the result is false.
    pub fn poll_drained(&mut self, since: u64, now: u64) -> bool {
        if !self.is_drained(since) {
            self.attempt.get_or_insert(Attempt { started_at: now, ..Attempt::default() });
        }
        self.is_drained(since)
    }

    /// Returns true if the caller must send a probe now. A station that sends calls but passes no probe gets
    /// `report_timeout_s` from the first of those calls.
    pub fn poll_probe(&mut self, report_timeout_s: u32, now: u64) -> bool {
        self.finish_attempt(|attempt| attempt.first_call_at.is_some_and(|time| now - time > report_timeout_s.into()));
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| now >= attempt.due_at) else { return false };
        attempt.has_new_call = false;
        true
    }

    pub fn record_call(&mut self, now: u64) {
        if let Some(attempt) = &mut self.attempt {
            attempt.has_new_call = true;
            attempt.first_call_at.get_or_insert(now);
        }
    }

    /// The station has answered a probe, and has reported no queued message.
    pub fn record_success(&mut self) {
        if let Some(attempt) = &mut self.attempt {
            attempt.quiet_count = if attempt.has_new_call { 0 } else { attempt.quiet_count + 1 };
        }
        self.finish_attempt(|attempt| attempt.quiet_count == QUIET_ROUND_TRIP_COUNT);
    }

    pub fn record_failure(&mut self, retry_at: u64) {
        if let Some(attempt) = &mut self.attempt {
            (attempt.quiet_count, attempt.due_at) = (0, retry_at);
        }
    }

    fn finish_attempt(&mut self, is_finished: impl FnOnce(&mut Attempt) -> bool) {
        if let Some(attempt) = self.attempt.take_if(is_finished) {
            self.drained_at = Some(attempt.started_at);
        }
    }
}
