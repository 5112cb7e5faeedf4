//! Costs and the balance in money, by the rules of the office's books.

use cowbridge_balance::{BookedCredit, UnbookedSession};
use cowbridge_protocol::ChargerId;
use serde_json::json;
use serde_wasm_bindgen::from_value;
use wasm_bindgen::prelude::*;

use crate::Wallet;
use crate::views::convert_value;

#[wasm_bindgen]
impl Wallet {
    /// See [`BookedCredit::project_sessions`].
    #[wasm_bindgen(js_name = projectSessions)]
    pub fn project_sessions(&self, credit: JsValue, sessions: JsValue, time: f64) -> Result<JsValue, JsValue> {
        let (credit, mut sessions): (BookedCredit, Vec<UnbookedSession>) = (from_value(credit)?, from_value(sessions)?);
        let (roster, time) = (self.phone.get_directory().get_roster(), time as i64);
        // The office selects a session's rates by its entry, which has whole minutes.
        for session in &mut sessions {
            session.time = roster.start_time + 60 * i64::from(roster.count_minutes(session.time));
        }
        convert_value(&json!(credit.project_sessions(&sessions, self.phone.get_balance(time).get_total_wh(), time)))
    }

    /// Returns false for a convicted or retired charger, whose pending payments will probably never be final.
    #[wasm_bindgen(js_name = isUsable)]
    pub fn is_usable(&self, charger: u32) -> bool {
        self.phone.is_usable(ChargerId(charger))
    }
}
