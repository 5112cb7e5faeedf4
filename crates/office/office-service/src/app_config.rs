//! The office's `app.toml`, which turns the member API on. `docs/guides/app.md` is its reference.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use cowbridge_runtime::read_toml;
use serde::Deserialize;

use crate::OfficeDirectory;
use crate::backup::is_descendant;

pub const APP_CONFIG_FILE: &str = "app.toml";

/// Relative paths have been resolved against the office's directory.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AppConfig {
    /// Where members open the app, without a trailing slash.
    pub url: String,
    pub listen: SocketAddr,
    pub certificate_file: Option<PathBuf>,
    pub key_file: Option<PathBuf>,
    #[serde(default = "get_packaged_app_directory")]
    pub app_directory: PathBuf,
    /// How members reach the office's staff.
    pub contact: Option<String>,
    /// By name, the chargers whose address is not that of the standard access point.
    #[serde(default)]
    pub charger_addresses: BTreeMap<String, SocketAddrV4>,
}

fn get_packaged_app_directory() -> PathBuf {
    "/usr/share/cowbridge/app".into()
}

/// Returns `url` without a trailing slash, if a browser can install an app from it.
pub fn parse_app_url(url: &str) -> anyhow::Result<String> {
    let (scheme, authority) = url.trim_end_matches('/').split_once("://").unwrap_or_default();
    let is_local = matches!(authority.split(':').next(), Some("localhost" | "127.0.0.1"));
    let is_host = !authority.is_empty() && authority.chars().all(|it| it.is_alphanumeric() || ".-:".contains(it));
    ensure!(
        is_host && (scheme == "https" || scheme == "http" && is_local),
        "url={url:?} must be https:// and a host without a path, such as https://app.example.org"
    );
    Ok(format!("{scheme}://{authority}"))
}

impl AppConfig {
    fn validate(&mut self) -> anyhow::Result<()> {
        self.url = parse_app_url(&self.url)?;
        let has_certificate = self.certificate_file.is_some();
        ensure!(has_certificate == self.key_file.is_some(), "set both certificate_file and key_file, or neither");
        ensure!(
            has_certificate || self.listen.ip().is_loopback(),
            "listen={} is not a loopback address, so it needs certificate_file and key_file",
            self.listen
        );
        Ok(())
    }
}

impl OfficeDirectory {
    /// Returns the paths of the app's certificate and key. An invalid `app.toml` names none, and stops no backup.
    pub(crate) fn list_tls_paths(&self) -> impl Iterator<Item = PathBuf> {
        let config = self.read_app_config().ok().flatten();
        config.into_iter().flat_map(|config| [config.certificate_file, config.key_file]).flatten()
    }

    /// Returns those of [`Self::list_tls_paths`] that are readable and in this directory, with relative paths.
    pub(crate) fn read_tls_files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let read_file = |path: PathBuf| {
            let file = path.strip_prefix(&self.path).ok().filter(|file| is_descendant(file))?;
            Some((file.into(), std::fs::read(&path).ok()?))
        };
        self.list_tls_paths().filter_map(read_file).collect()
    }

    /// Returns `None` if the office does not serve the app.
    pub fn read_app_config(&self) -> anyhow::Result<Option<AppConfig>> {
        let path = self.path.join(APP_CONFIG_FILE);
        if !path.try_exists()? {
            return Ok(None);
        }
        let mut config: AppConfig = read_toml(&path)?;
        config.validate().with_context(|| path.display().to_string())?;
        for file in config.certificate_file.iter_mut().chain(&mut config.key_file).chain([&mut config.app_directory]) {
            *file = self.path.join(&file);
        }
        Ok(Some(config))
    }
}
