//! The process under test.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::{Actor, Execute, OfficeClient, OfficeDirectory, OfficeService};
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use serde_json::Value;
use tempfile::TempDir;

use crate::link::{Connector, HOST};

const APP_CONFIG: &str = "url = 'https://localhost'\nlisten = '127.0.0.1:0'\napp_directory = 'app'\n\
                          certificate_file = 'certificate.pem'\nkey_file = 'key.pem'\n";

pub struct Server {
    pub client: OfficeClient,
    process: Child,
    _directory: TempDir,
}

/// Copies `entries` of `source` into a new directory beside it.
pub fn copy_office(source: &Path, entries: &[&str]) -> Result<TempDir> {
    let copy = TempDir::new_in(source.join(".."))?;
    let status =
        Command::new("cp").arg("-a").args(entries.iter().map(|entry| source.join(entry))).arg(copy.path()).status()?;
    ensure!(status.success(), "cannot copy directory={}", source.display());
    Ok(copy)
}

impl Server {
    /// Imports `payments` before the start. Returns when the server accepts apps, which is also when its first round of
    /// duties begins.
    pub fn start(executable: &Path, source: &Path, payments: ImportPayments) -> Result<(Self, Connector)> {
        let (directory, key) = (copy_office(source, &["."])?, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?);
        let certificate = CertificateParams::new([HOST.into()])?.self_signed(&key)?;
        let path = directory.path().to_owned();
        OfficeService::open(OfficeDirectory::new(path.clone()))?.call(Actor::Shell, payments)?;
        fs::create_dir(path.join("app"))?;
        let (chain, key) = (certificate.pem(), key.serialize_pem());
        for (file, text) in
            [("app/index.html", ""), ("app.toml", APP_CONFIG), ("certificate.pem", &chain), ("key.pem", &key)]
        {
            fs::write(path.join(file), text)?;
        }
        // The office's own syncs must not wait for the copy.
        Command::new("sync").arg("--file-system").arg(&path).status()?;
        let process = Command::new(executable)
            .args(["office", "serve", "--json", "--listen=127.0.0.1:0", "--console-listen=127.0.0.1:0", "--directory"])
            .arg(&path)
            .stdout(Stdio::null())
            .stderr(File::create(path.join("log"))?)
            .spawn()
            .with_context(|| format!("cannot start executable={}", executable.display()))?;
        let client = OfficeClient { directory: OfficeDirectory::new(path.clone()) };
        let mut server = Self { client, process, _directory: directory };
        let address = loop {
            std::thread::sleep(Duration::from_millis(200));
            let log = fs::read_to_string(path.join("log"))?;
            ensure!(server.process.try_wait()?.is_none(), "the office has exited: {log}");
            let mut events = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
            if let Some(mut event) = events.find(|event| event["message"] == "serving the app") {
                break serde_json::from_value(event["address"].take())?;
            }
        };
        Ok((server, Connector::new(address, certificate.der().clone())?))
    }

    /// Returns the process's peak of resident memory, as the kernel formats it.
    pub fn read_peak_memory(&self) -> Result<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        Ok(status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("the status lacks VmHWM")?.trim().into())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
