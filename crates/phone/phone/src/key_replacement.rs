//! Moves the wallet to a new key. The wallet stays as it is until the office has accepted that key.

use std::mem::replace;

use cowbridge_protocol::{SecretKey, WalletUpdate};

use crate::account_view::Basis;
use crate::wallet::{Site, TransferState, Wallet};
use crate::{Phone, PhoneError};

impl Wallet {
    /// Makes the next order to each source without an open one take a new nonce. The new key resets the nonce in that
    /// source's row, so no report could show that it has executed an abandoned order, and it would ignore the reuse.
    fn consume_abandoned_nonces(&mut self) {
        let has_open_order = |source, nonce| {
            let mut open_orders = self.transfers.iter().filter(|it| it.get_entry().is_none()).map(|it| it.order.value);
            open_orders.any(|order| (order.source, order.nonce) == (source, nonce))
        };
        let sites = self.sites.iter().filter(|&(&id, it)| it.order_nonce > 0 && !has_open_order(id, it.order_nonce));
        self.executed_sources.extend(sites.map(|(&source, _)| source));
    }
}

impl Phone {
    /// Applies the office's first answer to `key`. For the same driver, the wallet keeps its plans and what it knows of
    /// payments and transfers, which reach the office only days later. For another driver it starts empty.
    pub fn adopt_key(&mut self, key: SecretKey, update: &WalletUpdate) -> Result<(), PhoneError> {
        let wallet = if self.wallet.driver == Some(update.driver) {
            let mut wallet = Wallet { key, key_record: None, ..self.wallet.clone() };
            wallet.sites.values_mut().for_each(Site::reset_channel);
            wallet.consume_abandoned_nonces();
            wallet
        } else {
            Wallet::new(self.wallet.network, key)
        };
        let previous = replace(&mut self.wallet, wallet);
        let result = self.apply_update(update).and_then(|()| self.reissue_orders());
        result.inspect_err(|_| self.wallet = previous)
    }

    /// A source that has the new key ignores the old one's orders, so the next contact repeats them under the new key.
    /// They keep their nonces, by which a source recognizes one that it has executed.
    fn reissue_orders(&mut self) -> Result<(), PhoneError> {
        let Wallet { network, key, accounts, transfers, .. } = &mut self.wallet;
        let rows = accounts.get_rows(Basis::Shown);
        for transfer in transfers.iter_mut().filter(|it| it.get_entry().is_none() && !it.is_reported(rows)) {
            (transfer.order, transfer.state) = (key.sign(network, transfer.order.value), TransferState::Unanswered);
        }
        self.save_wallet()
    }

    /// Returns whether `other` is a wallet of the same driver, with this one's key or an earlier one.
    pub fn supersedes(&self, other: &Self) -> bool {
        let get_record_number = |phone: &Self| phone.wallet.key_record.as_ref().map(|record| record.value.number);
        self.wallet.driver.is_some()
            && (self.wallet.network, self.wallet.driver) == (other.wallet.network, other.wallet.driver)
            && get_record_number(self) >= get_record_number(other)
    }
}
