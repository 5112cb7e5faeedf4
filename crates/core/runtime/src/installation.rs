//! What passes between a machine and the office at an installation. Neither file holds a secret in the clear.
//!
//! The machine draws a [`MachineSecret`], and sends its public half. The office seals a charger's identity to exactly
//! one such request, and the machine erases the secret once it has the identity. See
//! `journal/decisions/charger/installation.md`.

#![expect(deprecated, reason = "a post-quantum recipient has about 2,000 characters, which nobody can dictate")]

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use age::secrecy::ExposeSecret;
use age::x25519;
use cowbridge_files::PortableFile;
use cowbridge_node::Identity;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{Signable, Signed};
use serde::{Deserialize, Serialize};

use crate::{FileFormat, GenesisFile, RuntimeError, write_atomically};

pub const REQUEST_EXTENSION: &str = "request";
pub const INSTALLATION_EXTENSION: &str = "installation";
const RECIPIENT_PREFIX: &str = "age1";
/// Bech32 characters: 52 of the key and 6 of the checksum.
const CODE_LENGTH: usize = 58;
const CODE_GROUP_LENGTH: usize = 5;
const MAX_REQUEST_FILE_BYTES: u64 = 4_096;

/// The X25519 key of one installation. It never leaves the machine.
#[derive(Deserialize, Serialize)]
pub struct MachineSecret(String);

impl MachineSecret {
    pub fn generate() -> Self {
        Self(x25519::Identity::generate().to_string().expose_secret().into())
    }

    fn parse_key(&self) -> x25519::Identity {
        self.0.parse().expect("`generate` has formatted the key, and its file has a checksum")
    }

    pub fn get_request(&self) -> InstallationRequest {
        InstallationRequest(self.parse_key().to_public())
    }

    /// Returns `None` unless the identity is sealed to this secret, and its cooperative's office has signed the file.
    pub fn unseal_identity(&self, file: &InstallationFile) -> Option<Identity> {
        let identity = decode(&age::decrypt(&self.parse_key(), &file.0.value.identity.0).ok()?).ok()?;
        file.is_from_office_of(&identity).then_some(identity)
    }
}

/// The public half of a [`MachineSecret`]. As text it is the *request code*, which has a checksum and can be dictated.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct InstallationRequest(x25519::Recipient);

#[derive(Debug, Eq, PartialEq, thiserror::Error)]
pub enum RequestCodeError {
    #[error("the request code has {0} letters and digits, expected {CODE_LENGTH}")]
    Length(usize),
    #[error("the request code {0} has a wrong character; compare it with the machine's")]
    Checksum(String),
}

impl InstallationRequest {
    pub fn get_key(&self) -> [u8; 32] {
        let bytes = bech32::decode(&self.0.to_string()).ok().and_then(|(_, bytes)| bytes.try_into().ok());
        bytes.expect("a recipient is 32 bytes in Bech32")
    }

    /// Returns 64 bits of the key's hash. The machine shows them only on its screen, so they do not travel with the
    /// file.
    pub fn format_check_code(&self) -> String {
        let hash = blake3::derive_key("cowbridge request check code v1", &self.get_key());
        Vec::from_iter(hash[..8].chunks(2).map(hex::encode_upper)).join("-")
    }

    /// Ignores letter case and separators.
    pub fn has_check_code(&self, text: &str) -> bool {
        let normalize_code =
            |code: &str| code.to_uppercase().replace('O', "0").replace(|it: char| !it.is_alphanumeric(), "");
        normalize_code(text) == normalize_code(&self.format_check_code())
    }

    pub fn read(path: &Path) -> Result<Self, RuntimeError> {
        let mut text = String::new();
        File::open(path)
            .and_then(|file| file.take(MAX_REQUEST_FILE_BYTES).read_to_string(&mut text))
            .map_err(RuntimeError::from_io(path))?;
        text.parse().map_err(|error| RuntimeError::reject_file(path, error))
    }

    /// Returns the path of the new file.
    pub fn write_into(&self, directory: &Path) -> Result<PathBuf, RuntimeError> {
        let path = directory.join(self.format_file_name(REQUEST_EXTENSION));
        write_atomically(&path, |output| writeln!(output, "{self}")).map(|()| path)
    }

    /// The stem is the code's first two groups, so that one directory can serve many machines.
    pub fn format_file_name(&self, extension: &str) -> String {
        format!("{}.{extension}", &self.to_string()[..=2 * CODE_GROUP_LENGTH])
    }

    pub fn seal_identity(&self, identity: &Identity) -> SealedIdentity {
        SealedIdentity(age::encrypt(&self.0, &encode(identity)).expect("encryption into memory cannot fail"))
    }
}

fn group_characters(code: &str) -> String {
    Vec::from_iter(Vec::from_iter(code.chars()).chunks(CODE_GROUP_LENGTH).map(String::from_iter)).join("-")
}

impl fmt::Display for InstallationRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&group_characters(&self.0.to_string()[RECIPIENT_PREFIX.len()..].to_uppercase()))
    }
}

impl FromStr for InstallationRequest {
    type Err = RequestCodeError;

    /// Ignores letter case and separators. The four characters that Bech32 lacks stand for those that they resemble.
    fn from_str(text: &str) -> Result<Self, RequestCodeError> {
        let normalize_character = |character: char| match character.to_ascii_lowercase() {
            'o' => '0',
            'i' | '1' => 'l',
            'b' => '8',
            other => other,
        };
        let code = String::from_iter(text.chars().filter(|it| it.is_alphanumeric()).map(normalize_character));
        if code.chars().count() != CODE_LENGTH {
            return Err(RequestCodeError::Length(code.chars().count()));
        }
        let request = format!("{RECIPIENT_PREFIX}{code}").parse().ok().map(Self);
        // `age` panics when it encrypts to a point of small order.
        let request = request.filter(|request| x25519_dalek::x25519([1; 32], request.get_key()) != [0; 32]);
        request.ok_or_else(|| RequestCodeError::Checksum(group_characters(&code.to_uppercase())))
    }
}

impl TryFrom<String> for InstallationRequest {
    type Error = RequestCodeError;

    fn try_from(text: String) -> Result<Self, RequestCodeError> {
        text.parse()
    }
}

impl From<InstallationRequest> for String {
    fn from(request: InstallationRequest) -> Self {
        request.to_string()
    }
}

/// An [`Identity`] in the `age` format.
#[derive(Deserialize, Serialize)]
pub struct SealedIdentity(Vec<u8>);

impl PortableFile for SealedIdentity {
    const KIND: &'static str = "sealed-identity";
    const VERSION: u16 = 1;
}

/// All that a machine needs from the office.
#[derive(Deserialize, Serialize)]
pub struct InstallationContent {
    pub request: InstallationRequest,
    pub identity: SealedIdentity,
    pub genesis: GenesisFile,
    /// The part of `charger.toml` that does not depend on the site.
    pub shared_config: String,
    /// For the labels. `None` if the office does not serve the app.
    pub app_url: Option<String>,
}

impl Signable for InstallationContent {
    const DOMAIN: &'static str = "cowbridge installation v1";
}

/// The office's answer to an [`InstallationRequest`].
#[derive(Deserialize, Serialize)]
pub struct InstallationFile(pub Signed<InstallationContent>);

impl PortableFile for InstallationFile {
    const KIND: &'static str = "installation";
    const VERSION: u16 = 1;
}

impl InstallationFile {
    pub fn is_from_office_of(&self, identity: &Identity) -> bool {
        let roster = &self.0.value.genesis.genesis.roster;
        roster.compute_network_id() == identity.network
            && roster.office_key.verify(&identity.network, &self.0.value, &self.0.signature)
    }

    /// Returns the answer to `request` among `paths`, whatever its name. A damaged file is an error only if none is
    /// found.
    pub fn find_answer(
        paths: &[PathBuf],
        request: &InstallationRequest,
    ) -> Result<Option<(PathBuf, Self)>, RuntimeError> {
        let mut result = Ok(None);
        for path in paths {
            match Self::read(path) {
                Ok(file) if file.0.value.request == *request => return Ok(Some((path.clone(), file))),
                Ok(_) => {}
                Err(error) => result = Err(error),
            }
        }
        result
    }
}

/// Lists the files with `extension` in any letter case, also where a browser has appended another one. It skips hidden
/// files, such as those that macOS adds on a USB stick.
pub fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>, RuntimeError> {
    let mut paths = Vec::new();
    for entry in directory.read_dir().map_err(RuntimeError::from_io(directory))? {
        let entry = entry.map_err(RuntimeError::from_io(directory))?;
        let name = entry.file_name().to_string_lossy().to_lowercase();
        if !name.starts_with('.') && name.split('.').skip(1).any(|it| it == extension) && entry.path().is_file() {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_is_read_as_people_type_it() {
        let request = MachineSecret::generate().get_request();
        let code = request.to_string();
        for text in [
            code.to_lowercase(),
            code.replace('-', ""),
            code.replace('-', " \u{2013}\u{a0}"),
            format!("\u{feff}“{code}”.\r\n"),
            code.replace('0', "O").replace('L', "1").replace('8', "B"),
        ] {
            assert_eq!(text.parse(), Ok(request.clone()), "text={text}");
        }
    }

    #[test]
    fn key_of_small_order_is_refused() {
        let text = bech32::encode::<bech32::Bech32>(bech32::Hrp::parse("age").unwrap(), &[0; 32]).unwrap();
        assert!(text.parse::<x25519::Recipient>().is_ok());
        let error = text[RECIPIENT_PREFIX.len()..].parse::<InstallationRequest>().err();
        assert!(matches!(error, Some(RequestCodeError::Checksum(_))), "{error:?}");
    }

    #[test]
    fn any_wrong_or_missing_character_is_detected() {
        let code = MachineSecret::generate().get_request().to_string().replace('-', "");
        for index in 0..CODE_LENGTH {
            let parse_with = |text: &str| [&code[..index], text, &code[index + 1..]].concat().parse();
            assert_eq!(parse_with(""), Err::<InstallationRequest, _>(RequestCodeError::Length(CODE_LENGTH - 1)));
            for text in ["Q", "7", "ü"].into_iter().filter(|&text| text != &code[index..=index]) {
                assert!(matches!(parse_with(text), Err(RequestCodeError::Checksum(_))), "code={code} index={index}");
            }
        }
    }
}
