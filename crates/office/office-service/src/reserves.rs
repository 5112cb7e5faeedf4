//! Grants from the reserve that a driver keeps at the office.

use anyhow::ensure;
use cowbridge_office::{AccountReader, ReserveGrant, ReserveRequests, Reserves};
use cowbridge_phone::ReserveRequest;
use cowbridge_protocol::{Signed, WalletUpdate};
use serde::{Deserialize, Serialize};

use crate::accounts::Answer;
use crate::collection_queue::WalletRequest;
use crate::{Command, Context, OfficeService};

/// Grants what a wallet's request file asks of its reserve. Repeating it grants nothing.
#[derive(Deserialize, Serialize)]
pub struct GrantReserve {
    pub request: Signed<ReserveRequest>,
}

impl Command for GrantReserve {
    type Output = Answer<ReserveGrant>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let Signed { value: request, signature } = self.request;
        let (network, key) = (context.books.office.get_node().get_identity().network, request.account.key);
        ensure!(
            key.verify(&network, &request, &signature),
            "the request's signature is invalid, or the wallet belongs to another cooperative"
        );
        let summary = context.grant_reserve(&request)?;
        let update = AccountReader::new(&context.books.office).build_update(key, request.account.last_record)?;
        Ok(Answer { summary, update })
    }
}

impl Context<'_> {
    pub(crate) fn grant_reserve(&mut self, request: &ReserveRequest) -> anyhow::Result<ReserveGrant> {
        self.books.receive_request(&request.account, self.time)?;
        // A lost record may have granted the same credit.
        self.books.require_all_records()?;
        Ok(ReserveRequests::new(&mut self.books.office).grant_request(&request.account, &request.plan, self.time)?)
    }
}

impl OfficeService {
    /// Has the effect of [`GrantReserve`] for a `request` whose signature the caller has checked. Most requests need no
    /// record, and so no transaction: it then returns `None`. This moves no money, and so leaves no audit record.
    pub fn grant_reserve_for_wallet(&self, request: ReserveRequest) -> anyhow::Result<Option<WalletUpdate>> {
        let (ReserveRequest { account, plan, .. }, time) = (request.clone(), self.get_time());
        let needs_answer =
            self.read_office(move |office| Reserves::new(office).needs_answer(&account, &plan, time))??;
        needs_answer.then(|| self.queue_request(WalletRequest::Reserve(request))).transpose()
    }
}
