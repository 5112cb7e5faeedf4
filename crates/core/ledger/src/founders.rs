//! The founding members, wherever a party keeps them.

use std::borrow::Cow;

use cowbridge_protocol::{DriverId, OpeningMember, Openings};

use crate::Dependency;

pub trait Founders: Send + Sync {
    /// Returns `None` for a driver who is no founding member. An error never means that.
    fn read_founder(&self, driver: DriverId) -> Result<Option<Cow<'_, OpeningMember>>, Dependency>;
}

impl Founders for Openings {
    #[inline]
    fn read_founder(&self, driver: DriverId) -> Result<Option<Cow<'_, OpeningMember>>, Dependency> {
        Ok(self.get_member(driver).map(Cow::Borrowed))
    }
}
