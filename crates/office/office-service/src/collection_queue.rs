//! Commits the collections and reserve requests of concurrent wallets together. After a large import, every open app collects within a
//! minute, which is more than the disk could sync one by one.

use std::sync::mpsc::{Sender, channel};

use anyhow::Context as _;
use cowbridge_office::AccountReader;
use cowbridge_phone::ReserveRequest;
use cowbridge_protocol::{TopUpRequest, WalletUpdate};
use cowbridge_runtime::RequestFile;
use cowbridge_treasury::AuditLog;
use parking_lot::Mutex;
use serde_json::json;

use crate::audit_log::{build_record, summarize_value};
use crate::{Actor, Bookkeeper, Context, OfficeService, TopUps};

/// A poll can wait for one commit.
const MAX_COMMIT_COLLECTION_COUNT: usize = 192;

pub(crate) enum WalletRequest {
    Collect(RequestFile),
    Reserve(ReserveRequest),
}

type Collection = (WalletRequest, Sender<anyhow::Result<WalletUpdate>>);

#[derive(Default)]
pub(crate) struct CollectionQueue {
    /// The thread of the first one runs them all, once it has the office.
    waiting: Mutex<Vec<Collection>>,
}

impl OfficeService {
    /// Has the effect of [`Collect`](crate::accounts::Collect), with the requesting wallet as the actor.
    pub fn collect_for_wallet(&self, request: RequestFile) -> anyhow::Result<WalletUpdate> {
        self.queue_request(WalletRequest::Collect(request))
    }

    pub(crate) fn queue_request(&self, request: WalletRequest) -> anyhow::Result<WalletUpdate> {
        let (sender, receiver) = channel();
        let mut waiting = self.collections.waiting.lock();
        waiting.push((request, sender));
        let is_first = waiting.len() == 1;
        drop(waiting);
        if is_first && let Err(error) = self.run_waiting_collections() {
            // Its own transaction may have committed before another failed.
            return receiver.recv().unwrap_or(Err(error));
        }
        receiver.recv().context("the transaction with this collection has failed")?
    }

    fn run_waiting_collections(&self) -> anyhow::Result<()> {
        let mut books = self.lock_books();
        let mut waiting = std::mem::take(&mut *self.collections.waiting.lock()).into_iter();
        for remaining_commit_count in (1..=waiting.len().div_ceil(MAX_COMMIT_COLLECTION_COUNT)).rev() {
            let collection_count = waiting.len() / remaining_commit_count;
            self.commit_collections(&mut books, waiting.by_ref().take(collection_count))?;
        }
        Ok(())
    }

    /// Sends the results only after the commit, because they hold signed records.
    fn commit_collections(
        &self,
        books: &mut Bookkeeper,
        collections: impl Iterator<Item = Collection>,
    ) -> anyhow::Result<()> {
        let ((requests, senders), time): ((Vec<_>, Vec<_>), _) = (collections.unzip(), self.get_time());
        books.treasury.set_temporary_storage(true)?;
        let results = books.run_transaction(false, time, |books| {
            let collect = |request: WalletRequest| {
                let actor = Actor::Wallet(match &request {
                    WalletRequest::Collect(request) => request.top_up.key,
                    WalletRequest::Reserve(request) => request.account.key,
                });
                books.run_transaction(false, time, |books| {
                    let context = &mut Context::new(self, books, &actor, false, time);
                    match request {
                        WalletRequest::Collect(request) => run_collection(request, context),
                        WalletRequest::Reserve(request) => context.grant_reserve(&request).map(|_| request.account),
                    }
                })
            };
            anyhow::Ok(Vec::from_iter(requests.into_iter().map(collect)))
        });
        books.treasury.set_temporary_storage(false)?;
        for (sender, result) in senders.into_iter().zip(results?) {
            books.office.run_waiting_reads();
            let reader = AccountReader::new(&books.office);
            _ = sender.send(result.and_then(|request| Ok(reader.build_update(request.key, request.last_record)?)));
        }
        Ok(())
    }
}

/// Leaves the answer for after the commit, when polls need not wait for it.
fn run_collection(request: RequestFile, context: &mut Context) -> anyhow::Result<TopUpRequest> {
    let request = context.receive_request(request)?;
    let summary = TopUps::new(context.books, context.time).collect_payments(&request, None)?;
    let result = json!({ "summary": summarize_value(&summary) });
    if let Some(record) = build_record(context.time, context.actor, "Collect", json!({}), result) {
        AuditLog::new(&context.books.treasury).append_audit_record(&record)?;
    }
    Ok(request)
}
