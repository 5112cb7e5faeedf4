//! What a wallet sends to the office's member API.

use cowbridge_protocol::{Signable, Signed, TopUpRequest};
use serde::{Deserialize, Serialize};

use crate::{Phone, PortableFile};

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

impl PortableFile for Signed<MemberRequest> {
    const KIND: &'static str = "member-request";
    const VERSION: u16 = 1;
}

impl Phone {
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
