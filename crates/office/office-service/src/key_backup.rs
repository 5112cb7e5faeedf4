//! The keys in a backup: a file in the `age` format, under a passphrase.

use std::path::PathBuf;

use age::scrypt;
use anyhow::Context as _;
use cowbridge_node::Identity;
use cowbridge_protocol::codec::{Reader, encode};
use serde::{Deserialize, Serialize};

use crate::directory::UnissuedKey;
use crate::{Command, Context};

/// The base-2 logarithm of scrypt's cost. The office's own passphrase has 128 bits, and needs no stretching.
const DERIVED_WORK_FACTOR: u8 = 10;
const CHOSEN_WORK_FACTOR: u8 = 18;

/// Returns the passphrase of backups for which no other is given. It is derived from the office's key, so unattended
/// backups need no stored secret, and one copy on paper opens all of them.
pub(crate) fn derive_passphrase(identity: &Identity) -> String {
    Vec::from_iter(identity.secret_key.derive::<16>("backup passphrase", &()).chunks(2).map(hex::encode)).join("-")
}

#[derive(Deserialize, Serialize)]
pub struct GetPassphrase;

impl Command for GetPassphrase {
    type Output = String;

    fn run(self, context: &mut Context) -> anyhow::Result<String> {
        Ok(derive_passphrase(context.books.office.get_node().get_identity()))
    }
}

pub(crate) struct Secrets {
    pub identity: Identity,
    pub unissued_keys: Vec<UnissuedKey>,
    /// The app's certificate and key, with paths relative to the office's directory.
    pub tls_files: Vec<(PathBuf, Vec<u8>)>,
}

impl Secrets {
    pub fn encrypt_secrets(&self, passphrase: Option<String>) -> anyhow::Result<Vec<u8>> {
        let work_factor = if passphrase.is_some() { CHOSEN_WORK_FACTOR } else { DERIVED_WORK_FACTOR };
        let mut recipient =
            scrypt::Recipient::new(passphrase.unwrap_or_else(|| derive_passphrase(&self.identity)).into());
        recipient.set_work_factor(work_factor);
        Ok(age::encrypt(&recipient, &encode(&(&self.identity, &self.unissued_keys, &self.tls_files)))?)
    }

    pub fn decrypt_secrets(bytes: &[u8], passphrase: &str) -> anyhow::Result<Self> {
        let mut key = scrypt::Identity::new(passphrase.into());
        // The default limit depends on the machine's speed.
        key.set_max_work_factor(CHOSEN_WORK_FACTOR);
        let bytes = age::decrypt(&key, bytes).context("the passphrase does not open the backup's key")?;
        let mut reader = Reader::new(&bytes);
        // The file of an earlier release ends after the first or the second field.
        Ok(Self {
            identity: reader.read_value()?,
            unissued_keys: if reader.is_empty() { Vec::new() } else { reader.read_value()? },
            tls_files: if reader.is_empty() { Vec::new() } else { reader.read_value()? },
        })
    }
}
