//! What a wallet sends to the office's member API.

use cowbridge_files::SignedFileContent;
use cowbridge_placement::round_up_to_step;
use cowbridge_protocol::{ChargerId, PublicKey, SecretKey, Signable, Signed, TopUpRequest};
use serde::{Deserialize, Serialize};

use crate::{Phone, PlannedStop};

/// Signed by the key in `top_up`.
#[derive(Deserialize, Serialize)]
pub struct MemberRequest {
    /// Issued by the office a moment ago, so that a request soon expires whatever the phone's clock says.
    pub challenge: Vec<u8>,
    pub invitation_code: Option<String>,
    /// Without parts, it collects no payment.
    pub top_up: TopUpRequest,
}

impl Signable for MemberRequest {
    const DOMAIN: &'static str = "cowbridge member request v1";
}

impl SignedFileContent for MemberRequest {
    const KIND: &'static str = "member-request";
    const VERSION: u16 = 1;
}

/// Asks the office to move the account to `new_key`. Signed by `old_key`.
#[derive(Deserialize, Serialize)]
pub struct KeyRotation {
    pub challenge: Vec<u8>,
    pub old_key: PublicKey,
    pub new_key: PublicKey,
}

impl Signable for KeyRotation {
    const DOMAIN: &'static str = "cowbridge key rotation v1";
}

impl SignedFileContent for KeyRotation {
    const KIND: &'static str = "key-rotation";
    const VERSION: u16 = 1;
}

/// Credit that a planned stop can get only from a top-up.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct TripNeed {
    pub charger: ChargerId,
    pub amount_wh: u32,
    pub expiry_time: i64,
}

/// Tells the office where a payment goes first if the phone does not collect it. It replaces the previous one.
#[derive(Deserialize, Serialize)]
pub struct TripNeeds {
    pub challenge: Vec<u8>,
    pub key: PublicKey,
    pub needs: Vec<TripNeed>,
}

impl Signable for TripNeeds {
    const DOMAIN: &'static str = "cowbridge trip needs v1";
}

impl SignedFileContent for TripNeeds {
    const KIND: &'static str = "trip-needs";
    const VERSION: u16 = 1;
}

impl Phone {
    pub fn list_trip_needs(&self, time: i64) -> Vec<TripNeed> {
        let describe_need = |stop: PlannedStop| TripNeed {
            charger: stop.charger,
            amount_wh: round_up_to_step(stop.get_urgent_wh()),
            expiry_time: stop.expiry_time,
        };
        self.list_plans(time).into_iter().map(describe_need).filter(|need| need.amount_wh > 0).collect()
    }

    pub fn sign_trip_needs(&self, challenge: Vec<u8>, needs: Vec<TripNeed>) -> Signed<TripNeeds> {
        self.wallet.key.sign(&self.wallet.network, TripNeeds { challenge, key: self.get_public_key(), needs })
    }

    pub fn sign_key_rotation(&self, challenge: Vec<u8>, new_key: PublicKey) -> Signed<KeyRotation> {
        self.wallet.key.sign(&self.wallet.network, KeyRotation { challenge, old_key: self.get_public_key(), new_key })
    }

    /// Asks for the account of `key`, which is not the wallet's yet. Pass the answer to [`Self::adopt_key`].
    pub fn sign_first_request(
        &self,
        challenge: Vec<u8>,
        key: &SecretKey,
        invitation_code: Option<String>,
    ) -> Signed<MemberRequest> {
        let top_up =
            TopUpRequest { key: key.get_public_key(), parts_wh: Vec::new(), last_record: None, records: Vec::new() };
        key.sign(&self.wallet.network, MemberRequest { challenge, invitation_code, top_up })
    }

    /// Asks for the wallet's new records, and to collect payments that are worth `collected_wh`, which may be 0.
    pub fn sign_member_request(
        &self,
        challenge: Vec<u8>,
        invitation_code: Option<String>,
        collected_wh: u32,
        time: i64,
    ) -> Signed<MemberRequest> {
        let top_up = self.request_top_up(collected_wh, time);
        self.wallet.key.sign(&self.wallet.network, MemberRequest { challenge, invitation_code, top_up })
    }
}
