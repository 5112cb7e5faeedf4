//! Generates `app/src/types/wallet.ts` if `UPDATE_EXPECT=1`, and otherwise checks that it is current.

use cowbridge_balance::{BookedCredit, Lot, Lots, Projection, Rate, SessionCost, UnbookedSession};
use cowbridge_protocol::ChargerId;
use ts_rs::{Config, TS};

use crate::contact::{ContactRequest, Purchase};
use crate::prices::{ConnectorPrice, TariffRate};
use crate::views::*;
use crate::vouchers::{Voucher, VoucherState};

#[test]
fn typescript_declarations_are_current() {
    let types = [
        ChargerId::decl,
        Charger::decl,
        Credit::decl,
        Transit::decl,
        Relocation::decl,
        OutageCause::decl,
        Outage::decl,
        FundingStatus::decl,
        TripPlan::decl,
        TariffRate::decl,
        ConnectorPrice::decl,
        ReceiptStatus::decl,
        Receipt::decl,
        UnansweredPayment::decl,
        SessionPhase::decl,
        SessionReading::decl,
        KnownSession::decl,
        VoucherState::decl,
        Voucher::decl,
        WalletSummary::decl,
        Purchase::decl,
        ContactRequest::decl,
        Outcome::decl,
        Lot::decl,
        Lots::decl,
        Rate::decl,
        BookedCredit::decl,
        UnbookedSession::decl,
        SessionCost::decl,
        Projection::decl,
    ];
    let config = Config::new().with_large_int("number");
    let header = "// Generated from `crates/phone/phone-web` by `UPDATE_EXPECT=1 cargo test --workspace typescript`.\n";
    let declarations = types.map(|declare| format!("\nexport {}\n", declare(&config))).concat().replace(" \n", "\n");
    expect_test::expect_file!["../../../../app/src/types/wallet.ts"].assert_eq(&format!("{header}{declarations}"));
}
