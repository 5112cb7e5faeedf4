//! Each test holds admission permits in place of the requests of other apps.

use std::fs;
use std::iter::from_fn;

use axum::body::to_bytes;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use cowbridge_office_service::founding::{Founding, found_office};
use cowbridge_office_service::imports::{ImportMembers, ImportPayments, InputFile};
use cowbridge_office_service::invitations::{CreateInvitation, RedeemInvitation};
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::{Actor, Execute, OfficeDirectory, OfficeService};
use cowbridge_phone::{MemberRequest, PortableFile};
use cowbridge_protocol::{ChargerId, SecretKey, TopUpRequest};
use cowbridge_treasury::Currency;
use serde_json::{Value, from_value, json};
use tempfile::TempDir;

use super::*;
use crate::account::serve_account;
use crate::routes::Api;

/// 2027-01-01.
const TIME: i64 = 1_798_761_600;
const PAYMENT_WH: u32 = 100_000;

/// An office with one member, and that member's app.
struct Fixture {
    api: Arc<Api>,
    key: SecretKey,
    revision: Value,
    _root: TempDir,
}

fn build_file(text: &str) -> InputFile {
    InputFile { name: "input.csv".into(), canonical_path: None, modification_time: None, bytes: text.into() }
}

impl Fixture {
    /// The app has the revision from before a payment of `PAYMENT_WH`.
    async fn new() -> Self {
        let (root, key) = (TempDir::new().unwrap(), SecretKey::from([7; 32]));
        let (directory, roster) = (
            OfficeDirectory {
                path: root.path().join("office"),
                machine: cowbridge_office_service::Machine::simulate(0, root.path().into()),
            },
            root.path().join("roster.csv"),
        );
        let rows = String::from_iter((0..6).map(|index| format!("C{index},V,46.8{index},9.3\n")));
        fs::write(&roster, format!("charger_id,valley,latitude,longitude\n{rows}")).unwrap();
        found_office(&directory, Founding { roster, ..Founding::default() }, TIME).unwrap();
        fs::write(directory.path.join("app.toml"), "url = 'http://localhost'\nlisten = '127.0.0.1:0'\n").unwrap();
        let config = from_value(json!({ "url": "http://localhost", "listen": "127.0.0.1:0" })).unwrap();
        let service = Arc::new(OfficeService::open_with_clock(directory, Box::new(|| TIME)).unwrap());
        let price = SetPrice {
            currency: Currency { code: "CHF".into(), decimal_places: 2 },
            price_minor_per_kwh: 40,
            payout_minor_per_kwh: 30,
            vat_basis_points: None,
            effective_time: None,
            allows_loss: false,
        };
        service.call(Actor::Shell, price).unwrap();
        service.call(Actor::Shell, ImportMembers(build_file("member_id,name\nM0,Member\n"))).unwrap();
        let invitation = service.call(Actor::Shell, CreateInvitation { member: "M0".into(), replaces_phone: false });
        let redemption = RedeemInvitation::new(&invitation.unwrap().code, key.get_public_key());
        service.call(Actor::Wallet(key.get_public_key()), redemption).unwrap();
        let api = Api::new(service.clone(), config).unwrap().into();
        let mut fixture = Self { api, key, revision: Value::Null, _root: root };
        assert_eq!(fixture.request_account(0).await, Some(0));
        assert!(fixture.revision.is_string());
        service.call(Actor::Shell, ImportPayments(build_file("reference,member_id,amount\nR1,M0,40.00\n"))).unwrap();
        fixture
    }

    /// Returns the account's `uncollectedWh`, or `None` if the reply has no body.
    async fn request_account(&mut self, collected_wh: u32) -> Option<u32> {
        let (key, parts_wh) =
            (self.key.get_public_key(), Vec::from_iter((collected_wh > 0).then_some((ChargerId(0), collected_wh))));
        let top_up = TopUpRequest { key, parts_wh, last_record: None, records: Vec::new() };
        let request =
            MemberRequest { challenge: self.api.authenticator.issue_challenge(), invitation_code: None, top_up };
        let body = self.key.sign(&self.api.authenticator.network, request).encode_file().into();
        let query = Query(from_value(json!({ "revision": self.revision })).unwrap());
        let response = serve_account(State(self.api.clone()), query, HeaderMap::new(), body).await.unwrap();
        let bytes = to_bytes(response.into_response().into_body(), usize::MAX).await.unwrap();
        let mut reply: Value = (!bytes.is_empty()).then(|| serde_json::from_slice(&bytes).unwrap())?;
        self.revision = reply["revision"].take();
        Some(from_value(reply["account"]["uncollectedWh"].take()).unwrap())
    }
}

#[tokio::test]
async fn collection_above_the_limit_is_postponed_and_credited_by_the_next_request() {
    let mut fixture = Fixture::new().await;
    assert_eq!(fixture.request_account(0).await, Some(PAYMENT_WH));
    let permits = Vec::from_iter(from_fn(|| fixture.api.backlog.try_admit_collection()));
    assert_eq!(permits.len(), MAX_COLLECTION_COUNT);
    assert_eq!(fixture.request_account(PAYMENT_WH).await, None);
    drop(permits);
    assert_eq!(fixture.request_account(0).await, None, "the postponed collection has changed the account");
    assert_eq!(fixture.request_account(PAYMENT_WH).await, Some(0));
}

#[tokio::test]
async fn poll_backlog_lowers_the_limit_of_collections_but_does_not_starve_them() {
    let mut fixture = Fixture::new().await;
    assert_eq!(fixture.request_account(0).await, Some(PAYMENT_WH));
    let _poll_permits = Vec::from_iter(from_fn(|| fixture.api.backlog.try_admit_poll()));
    let mut permits = Vec::from_iter(from_fn(|| fixture.api.backlog.try_admit_collection()));
    assert_eq!(permits.len(), MIN_COLLECTION_COUNT);
    assert_eq!(fixture.request_account(PAYMENT_WH).await, None);
    permits.pop();
    assert_eq!(fixture.request_account(PAYMENT_WH).await, Some(0));
}

#[tokio::test]
async fn poll_above_the_limit_gets_the_change_at_the_next_poll() {
    let mut fixture = Fixture::new().await;
    let permits = Vec::from_iter(from_fn(|| fixture.api.backlog.try_admit_poll()));
    assert_eq!(permits.len(), MAX_POLL_COUNT);
    assert_eq!(fixture.request_account(0).await, None);
    drop(permits);
    assert_eq!(fixture.request_account(0).await, Some(PAYMENT_WH));
}

#[tokio::test]
async fn requests_without_a_valid_revision_are_never_postponed() {
    let mut fixture = Fixture::new().await;
    let backlog = &fixture.api.backlog;
    let _permits = Vec::from_iter(from_fn(|| backlog.try_admit_collection().or_else(|| backlog.try_admit_poll())));
    fixture.revision = "00".into();
    assert_eq!(fixture.request_account(0).await, Some(PAYMENT_WH));
    fixture.revision = Value::Null;
    assert_eq!(fixture.request_account(PAYMENT_WH).await, Some(0));
}
