//! Members' complaints about sessions.

use cowbridge_treasury::{Dispute, Disputes, Paged, SessionKey, Treasury};
use serde::{Deserialize, Serialize};

use crate::money::check_text;
use crate::{Command, Context, Query};

#[derive(Deserialize, Serialize)]
pub struct OpenDispute {
    pub session: SessionKey,
    pub complaint: String,
}

impl Command for OpenDispute {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        check_text("complaint", &self.complaint)?;
        Ok(context.books.open_dispute(&self.session, &self.complaint, context.time)?)
    }
}

/// Returns the cost of the make-good in minor units.
#[derive(Deserialize, Serialize)]
pub struct ResolveDispute {
    pub session: SessionKey,
    /// 0 rejects the complaint.
    pub made_good_wh: u32,
    pub resolution: String,
}

impl Command for ResolveDispute {
    type Output = i64;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<i64> {
        check_text("resolution", &self.resolution)?;
        Ok(context.books.resolve_dispute(&self.session, self.made_good_wh, &self.resolution, context.time)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListDisputes {
    pub page_index: u32,
}

impl Query for ListDisputes {
    type Output = Paged<Dispute>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Disputes::new(treasury).list_disputes(self.page_index)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct FindDispute(pub SessionKey);

impl Query for FindDispute {
    type Output = Option<Dispute>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Disputes::new(treasury).find_dispute(&self.0.resolve_name(treasury)?)?)
    }
}
