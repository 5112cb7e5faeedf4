//! The requests of an open app, as `app/src/office.ts` makes them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cowbridge_phone::{MemberRequest, PortableFile};
use cowbridge_protocol::{DriverId, Hash, SecretKey, TopUpRequest, WalletUpdate};
use serde::Deserialize;
use tokio::time::{sleep_until, timeout};

use crate::chargers::Chargers;
use crate::link::{Connector, REQUEST_TIMEOUT};
use crate::measurements::Measurements;
use crate::parties::{derive_key, get_charger_id};

pub const POLL_INTERVAL: Duration = Duration::from_secs(60);
/// A wallet sends its key record and its latest grant for each charger.
const SENT_RECORD_COUNT: usize = 4;

#[derive(Deserialize)]
struct Reply {
    account: Account,
    answer: String,
    revision: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Account {
    member_id: String,
    uncollected_wh: u32,
}

pub struct App {
    driver: DriverId,
    network: Hash,
    charger_count: u32,
    key: SecretKey,
    top_up: TopUpRequest,
    uses_revisions: bool,
    revision: Option<String>,
    uncollected_wh: u32,
}

impl App {
    pub fn new(driver: DriverId, chargers: &Chargers, uses_revisions: bool) -> Self {
        let &Chargers { network, charger_count, .. } = chargers;
        let key = derive_key("driver", driver.0);
        let top_up =
            TopUpRequest { key: key.get_public_key(), parts_wh: Vec::new(), last_record: None, records: Vec::new() };
        Self { driver, network, charger_count, key, top_up, uses_revisions, revision: None, uncollected_wh: 0 }
    }

    pub fn sign_request(&self, challenge: Vec<u8>, collected_wh: u32) -> Vec<u8> {
        let parts_wh = (0..8).map(|index| ((self.driver.0 + index) % self.charger_count, collected_wh / 8));
        let top_up = TopUpRequest {
            parts_wh: parts_wh
                .filter(|part| part.1 > 0)
                .map(|(charger, part_wh)| (get_charger_id(charger), part_wh))
                .collect(),
            ..self.top_up.clone()
        };
        self.key.sign(&self.network, MemberRequest { challenge, invitation_code: None, top_up }).encode_file()
    }

    async fn request_account(&mut self, connector: &Connector, collected_wh: u32) -> Result<usize> {
        let mut client = connector.connect_http(self.driver).await?;
        let request = self.sign_request(client.fetch_api("challenge", Vec::new()).await?, collected_wh);
        let path = self.revision.as_ref().map_or("account".into(), |revision| format!("account?revision={revision}"));
        let body = client.fetch_api(&path, request).await?;
        if !body.is_empty() {
            self.apply_reply(serde_json::from_slice(&body)?, collected_wh)?;
        }
        Ok(client.leave_idle())
    }

    fn apply_reply(&mut self, Reply { account, answer, revision }: Reply, collected_wh: u32) -> Result<()> {
        ensure!(
            account.member_id == format!("M{}", self.driver),
            "driver={} got member_id={}",
            self.driver,
            account.member_id
        );
        ensure!(collected_wh == 0 || account.uncollected_wh == 0, "a collection has credited nothing");
        let records = &mut self.top_up.records;
        records.extend(WalletUpdate::decode_file(&hex::decode(answer)?)?.grants.into_iter().map(|grant| grant.record));
        records.drain(..records.len().saturating_sub(SENT_RECORD_COUNT));
        self.top_up.last_record = records.last().map(|record| record.value.number);
        (self.revision, self.uncollected_wh) = (revision.filter(|_| self.uses_revisions), account.uncollected_wh);
        Ok(())
    }

    pub async fn run(mut self, mut due: Instant, connector: &Connector, measurements: &Measurements) {
        for poll_index in self.driver.0.. {
            sleep_until(due.into()).await;
            // Revisions expire after ten polls, which is longer than a run.
            self.revision.take_if(|_| poll_index % 10 == 0);
            let poll = async { timeout(REQUEST_TIMEOUT, self.request_account(connector, 0)).await? };
            measurements.measure("poll", due, poll).await;
            if self.uncollected_wh > 0 {
                let collection =
                    async { timeout(REQUEST_TIMEOUT, self.request_account(connector, self.uncollected_wh)).await? };
                measurements.measure("collection", Instant::now(), collection).await;
            }
            due += POLL_INTERVAL;
        }
    }
}
