//! The encryption of backups. Each file has the `age` format, under a passphrase.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::iter::once;
use std::path::{Path, PathBuf};

use age::{Decryptor, Encryptor, scrypt};
use anyhow::Context as _;
use cowbridge_node::Identity;
use cowbridge_office::{Alarm, AlarmKind};
use cowbridge_protocol::codec::{Reader, encode};
use cowbridge_runtime::write_atomically;
use cowbridge_treasury::{AuditLog, Treasury};
use serde::{Deserialize, Serialize};

use crate::directory::UnissuedKey;
use crate::{Command, Context};

/// The base-2 logarithm of scrypt's cost. The office's own passphrase has 128 bits, and needs no stretching.
const DERIVED_WORK_FACTOR: u8 = 2;
const CHOSEN_WORK_FACTOR: u8 = 18;
const BUFFER_BYTES: usize = 1 << 18;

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

/// Returns the office's passphrase if no [`GetPassphrase`] has, so that the treasurer may have no copy of it.
pub(crate) fn find_unseen_passphrase(context: &mut Context) -> anyhow::Result<Option<String>> {
    let actions = AuditLog::new(&context.books.treasury).list_backup_actions()?;
    is_passphrase_unseen(&actions).then(|| GetPassphrase.run(context)).transpose()
}

fn is_passphrase_unseen(backup_actions: &[String]) -> bool {
    backup_actions.iter().all(|action| action != "GetPassphrase")
}

/// The alarm stands from the first backup or mirror until [`GetPassphrase`] has run.
pub(crate) fn find_passphrase_alarm(treasury: &Treasury) -> anyhow::Result<Option<Alarm>> {
    let actions = AuditLog::new(treasury).list_backup_actions()?;
    Ok((!actions.is_empty() && is_passphrase_unseen(&actions)).then(|| Alarm {
        kind: AlarmKind::PassphraseUnseen,
        subject: "office".into(),
        message:
            "Nobody has asked for the passphrase that a new machine needs for a restore. Run `office passphrase`, \
                  and keep its output on paper"
                .into(),
    }))
}

fn create_recipient(passphrase: String, work_factor: u8) -> scrypt::Recipient {
    let mut recipient = scrypt::Recipient::new(passphrase.into());
    recipient.set_work_factor(work_factor);
    recipient
}

fn create_decryption_key(passphrase: &str) -> scrypt::Identity {
    let mut key = scrypt::Identity::new(passphrase.into());
    // The default limit depends on the machine's speed.
    key.set_max_work_factor(CHOSEN_WORK_FACTOR);
    key
}

/// Streams a backup's files other than [`Secrets`]. It always uses the office's own passphrase, so the key opens them,
/// whether that comes from the backup or from the secure directory.
pub(crate) struct FileCipher {
    recipient: scrypt::Recipient,
    decryption_key: scrypt::Identity,
}

impl FileCipher {
    pub fn new(identity: &Identity) -> Self {
        let passphrase = derive_passphrase(identity);
        Self {
            decryption_key: create_decryption_key(&passphrase),
            recipient: create_recipient(passphrase, DERIVED_WORK_FACTOR),
        }
    }

    /// The target appears whole and durably, or not at all.
    pub fn encrypt_file(&self, source: &Path, target: &Path) -> anyhow::Result<()> {
        let encryptor = Encryptor::with_recipients(once(&self.recipient as _))?;
        let result = write_atomically(target, |output| {
            let mut output = encryptor.wrap_output(output)?;
            io::copy(&mut open_buffered(source)?, &mut output)?;
            output.finish().map(drop)
        });
        result.with_context(|| format!("cannot copy {}", source.display()))
    }

    pub fn decrypt_file(&self, source: &Path, target: &mut impl Write) -> anyhow::Result<()> {
        let mut input = Decryptor::new_buffered(open_buffered(source)?)?.decrypt(once(&self.decryption_key as _))?;
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, target);
        io::copy(&mut input, &mut output)?;
        Ok(output.flush()?)
    }
}

fn open_buffered(path: &Path) -> io::Result<BufReader<File>> {
    Ok(BufReader::with_capacity(BUFFER_BYTES, File::open(path)?))
}

pub(crate) struct Secrets {
    pub identity: Identity,
    pub unissued_keys: Vec<UnissuedKey>,
    /// The app's certificate, key and message files, with paths relative to the office's directory.
    pub app_files: Vec<(PathBuf, Vec<u8>)>,
}

impl Secrets {
    pub fn encrypt_secrets(&self, passphrase: Option<String>) -> anyhow::Result<Vec<u8>> {
        let work_factor = if passphrase.is_some() { CHOSEN_WORK_FACTOR } else { DERIVED_WORK_FACTOR };
        let recipient = create_recipient(passphrase.unwrap_or_else(|| derive_passphrase(&self.identity)), work_factor);
        Ok(age::encrypt(&recipient, &encode(&(&self.identity, &self.unissued_keys, &self.app_files)))?)
    }

    pub fn decrypt_secrets(bytes: &[u8], passphrase: &str) -> anyhow::Result<Self> {
        let bytes = age::decrypt(&create_decryption_key(passphrase), bytes)
            .context("the passphrase does not open the backup's key")?;
        let mut reader = Reader::new(&bytes);
        // The file of an earlier release ends after the first or the second field.
        Ok(Self {
            identity: reader.read_value()?,
            unissued_keys: if reader.is_empty() { Vec::new() } else { reader.read_value()? },
            app_files: if reader.is_empty() { Vec::new() } else { reader.read_value()? },
        })
    }
}
