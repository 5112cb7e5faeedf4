//! The notices of one log. Nearly all are of foreign transfers, which only their own driver asks about.

use std::sync::Arc;

use cowbridge_ledger::Transfer;
use cowbridge_protocol::{ChargerId, Directory, DriverId, Signed, TransferOrder};
use serde::{Deserialize, Serialize};

/// Something in a log that this node has to act on or to report.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Notice {
    pub sequence: u32,
    pub driver: DriverId,
    pub kind: NoticeKind,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum NoticeKind {
    IncomingTransfer {
        amount_wh: u32,
    },
    TransferRequest(Box<Signed<TransferOrder>>),
    /// A transfer to another charger, kept for its driver's account reports while it is in transit.
    ForeignTransfer {
        destination: ChargerId,
        amount_wh: u32,
    },
}

impl Notice {
    /// `own_log` is the log of the node that holds this notice.
    pub(crate) fn find_transfer(&self, own_log: Option<ChargerId>) -> Option<Transfer> {
        let (destination, amount_wh) = match self.kind {
            NoticeKind::IncomingTransfer { amount_wh } => (own_log?, amount_wh),
            NoticeKind::ForeignTransfer { destination, amount_wh } => (destination, amount_wh),
            NoticeKind::TransferRequest(_) => return None,
        };
        Some(Transfer { driver: self.driver, destination, amount_wh })
    }
}

#[derive(Clone, Hash, PartialEq)]
struct ForeignTransfer {
    sequence: u32,
    driver: DriverId,
    destination: ChargerId,
    amount_wh: u32,
}

impl From<&ForeignTransfer> for Notice {
    fn from(&ForeignTransfer { sequence, driver, destination, amount_wh }: &ForeignTransfer) -> Self {
        Self { sequence, driver, kind: NoticeKind::ForeignTransfer { destination, amount_wh } }
    }
}

#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(from = "Vec<Notice>", into = "Vec<Notice>")]
pub(crate) struct Notices {
    /// Those that this charger has to act on.
    pub own: Vec<Notice>,
    foreign: Option<Arc<Vec<ForeignTransfer>>>,
    /// A Bloom filter of the drivers in `foreign`. Every sale searches all logs for its driver.
    driver_filter: [u64; 2],
}

impl Notices {
    pub fn push(&mut self, notice: Notice) {
        let Notice { sequence, driver, kind: NoticeKind::ForeignTransfer { destination, amount_wh } } = notice else {
            return self.own.push(notice);
        };
        let foreign = Arc::make_mut(self.foreign.get_or_insert_default());
        if foreign.len() == foreign.capacity() {
            foreign.reserve_exact(1 + foreign.len() / 8);
        }
        foreign.push(ForeignTransfer { sequence, driver, destination, amount_wh });
        self.driver_filter = add_driver(self.driver_filter, driver);
    }

    /// `is_kept` takes a transfer's sequence number and destination.
    pub fn retain_foreign(&mut self, is_kept: impl Fn(u32, ChargerId) -> bool) {
        let Some(foreign) = self.foreign.as_mut().map(Arc::make_mut) else { return };
        foreign.retain(|transfer| is_kept(transfer.sequence, transfer.destination));
        self.driver_filter = foreign.iter().map(|transfer| transfer.driver).fold([0; _], add_driver);
    }

    /// Shares the foreign transfers with the nodes that have the same ones and use the cache of `directory`.
    pub fn share_foreign(&mut self, directory: &Directory) {
        self.foreign.iter_mut().for_each(|foreign| directory.share_value(foreign));
    }

    /// Returns `false` only if no notice is of `driver`.
    #[inline]
    pub fn may_name_driver(&self, driver: DriverId) -> bool {
        !self.own.is_empty() || add_driver(self.driver_filter, driver) == self.driver_filter
    }

    pub fn list_all(&self) -> impl Iterator<Item = Notice> {
        self.own.iter().cloned().chain(self.foreign.iter().flat_map(|foreign| foreign.iter()).map(Notice::from))
    }
}

#[inline]
fn add_driver(filter: [u64; 2], driver: DriverId) -> [u64; 2] {
    [filter[0] | 1 << (driver.0 % u64::BITS), filter[1] | 1 << (driver.0 / u64::BITS % u64::BITS)]
}

impl From<Vec<Notice>> for Notices {
    fn from(list: Vec<Notice>) -> Self {
        let mut notices = Self::default();
        list.into_iter().for_each(|notice| notices.push(notice));
        notices
    }
}

impl From<Notices> for Vec<Notice> {
    fn from(notices: Notices) -> Self {
        notices.list_all().collect()
    }
}
