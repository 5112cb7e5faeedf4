//! Members' phones and accounts. A `member` is a member ID, or `#` and a driver number.

use anyhow::{Context as _, ensure};
use cowbridge_protocol::{DriverId, TopUpRequest, WalletUpdate};
use cowbridge_runtime::RequestFile;
use cowbridge_treasury::{AccountChange, Collection};
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

/// A command's result, with what the phone must apply.
#[derive(Debug, Deserialize, Serialize)]
pub struct Answer<T> {
    pub summary: T,
    pub update: WalletUpdate,
}

impl Context<'_> {
    fn check_request(&self, request: RequestFile) -> anyhow::Result<TopUpRequest> {
        let network = self.books.office.get_node().get_identity().network;
        ensure!(request.network == network, "the request is for another cooperative");
        Ok(request.top_up)
    }
}

/// Credits all uncollected payments of the phone's member.
#[derive(Deserialize, Serialize)]
pub struct Collect {
    pub request: RequestFile,
    /// Required for a member's first phone.
    pub member: Option<String>,
}

impl Command for Collect {
    type Output = Answer<Collection>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let request = context.check_request(self.request)?;
        let summary = context.books.collect_payments(&request, self.member.as_deref(), context.time)?;
        Ok(Answer { summary, update: context.books.office.build_update(request.key, request.last_record)? })
    }
}

/// Enrols a wallet without a member.
#[derive(Deserialize, Serialize)]
pub struct EnrollDriver {
    pub request: RequestFile,
}

impl Command for EnrollDriver {
    type Output = DriverId;

    fn run(self, context: &mut Context) -> anyhow::Result<DriverId> {
        let key = context.check_request(self.request)?.key;
        let driver = context.books.office.enroll_driver(key, context.time)?.driver;
        context.books.refresh_if_complete(context.time)?;
        Ok(driver)
    }
}

/// Credits the energy that the request asks for, paid at the desk, once per `reference`.
#[derive(Deserialize, Serialize)]
pub struct TopUp {
    pub request: RequestFile,
    /// What the driver has paid for.
    pub amount_wh: u32,
    pub reference: String,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct TopUpSummary {
    pub driver: DriverId,
    pub amount_wh: u32,
    pub is_repeated: bool,
}

impl Command for TopUp {
    type Output = Answer<TopUpSummary>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let (amount_wh, reference, request) =
            (self.amount_wh, self.reference.trim(), context.check_request(self.request)?);
        ensure!(!reference.is_empty(), "the reference is empty");
        let requested_wh: u64 = request.parts_wh.iter().map(|&(_, part_wh)| u64::from(part_wh)).sum();
        ensure!(
            requested_wh == u64::from(amount_wh),
            "the request asks for {} kWh, but the payment is for {} kWh",
            requested_wh as f64 / 1e3,
            f64::from(amount_wh) / 1e3
        );
        let office = &mut context.books.office;
        let driver = office.get_registry()?.find_driver(&request.key);
        let driver =
            driver.context("this wallet is not enrolled, or was replaced; run `office enroll-driver` for a new one")?;
        let is_repeated = office.find_top_up(reference)?.is_some();
        let update = office.top_up(&request, reference, context.time)?;
        context.books.refresh_if_complete(context.time)?;
        Ok(Answer { summary: TopUpSummary { driver, amount_wh, is_repeated }, update })
    }
}

/// Moves an account to a new phone, which revokes the old one and unblocks the account.
#[derive(Deserialize, Serialize)]
pub struct ReplacePhone {
    pub member: String,
    pub request: RequestFile,
}

impl Command for ReplacePhone {
    type Output = Answer<AccountChange>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let key = context.check_request(self.request)?.key;
        let (summary, update) = context.books.replace_phone(&self.member, key, context.time)?;
        Ok(Answer { summary, update })
    }
}

/// Revokes a member's phone. Its dry run also gives the exposure of [`ReplacePhone`].
#[derive(Deserialize, Serialize)]
pub struct Block {
    pub member: String,
}

impl Command for Block {
    type Output = AccountChange;

    fn run(self, context: &mut Context) -> anyhow::Result<AccountChange> {
        Ok(context.books.block_account(&self.member, context.time)?)
    }
}

/// Closes an account that has been blocked for `waiting_days`.
#[derive(Deserialize, Serialize)]
pub struct CloseAccount {
    pub member: String,
    pub waiting_days: u32,
}

impl Command for CloseAccount {
    type Output = AccountChange;

    fn run(self, context: &mut Context) -> anyhow::Result<AccountChange> {
        Ok(context.books.close_account(&self.member, self.waiting_days, context.time)?)
    }
}
