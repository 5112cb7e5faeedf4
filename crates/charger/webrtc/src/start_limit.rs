//! Bounds the rate of new peers. Each costs about 1 ms of the thread that must also read the phones' datagrams.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// A host may start this many peers per [`QUOTA_PERIOD`], whatever others do.
const HOST_QUOTA: usize = 8;
const QUOTA_PERIOD: Duration = Duration::from_secs(60);
/// The quotas of 512 hosts.
const MAX_RECORDED_START_COUNT: usize = 4_096;
/// Between two starts beyond a quota, of all hosts together.
const EXCESS_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct StartLimit {
    /// Those within a quota, oldest first.
    starts: VecDeque<(IpAddr, Instant)>,
    last_excess_time: Option<Instant>,
}

impl StartLimit {
    /// Returns whether `host` may start a peer at `time`, and if so counts that.
    pub fn admit_start(&mut self, host: IpAddr, time: Instant) -> bool {
        self.starts.drain(..self.starts.partition_point(|&(_, start)| time - start >= QUOTA_PERIOD));
        if self.starts.iter().filter(|&&(other, _)| other == host).count() < HOST_QUOTA {
            self.starts.drain(..self.starts.len().saturating_sub(MAX_RECORDED_START_COUNT - 1));
            self.starts.push_back((host, time));
        } else if self.last_excess_time.is_none_or(|last| time - last >= EXCESS_INTERVAL) {
            self.last_excess_time = Some(time);
        } else {
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reconnecting_hosts_share_one_rate_and_delay_no_other_host() {
        let (mut limit, start) = (StartLimit::default(), Instant::now());
        let mut admit_start = |host: u64, time_ms| {
            limit.admit_start([127, 0, 0, host as u8].into(), start + Duration::from_millis(time_ms))
        };
        let admitted_count = (0..10_000).filter(|&time_ms| admit_start(time_ms % 200, time_ms)).count();
        assert_eq!(admitted_count, 200 * HOST_QUOTA + (10_000 - 200 * HOST_QUOTA) / 20);
        assert_eq!([0, 0, 201].map(|host| admit_start(host, 10_000)), [true, false, true]);
        assert!((0..HOST_QUOTA).all(|_| admit_start(0, 70_000)));
    }
}
