//! The machine that `enroll-charger` or `replace-charger` issues a charger to.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cowbridge_charger_service::DEFAULT_LISTEN_ADDRESS;
use cowbridge_charger_service::installation::{Installer, Site};
use cowbridge_office_service::charger_keys::IssuedCharger;
use cowbridge_runtime::installation::{
    INSTALLATION_EXTENSION, InstallationFile, InstallationRequest, REQUEST_EXTENSION, list_files,
};
use cowbridge_runtime::{PortableFile, write_output_file};
use serde_json::json;

use super::output::Output;
use super::parse_absolute_path;

#[derive(clap::Args)]
pub struct MachineArguments {
    /// The machine's request from `charger install`: its code, its file, or the directory with that file
    #[arg(long, value_name = "CODE_OR_PATH", num_args = 1.., required_unless_present = "output_directory")]
    request: Vec<String>,
    /// For a request in a file: the check code from the machine's screen, which the technician tells you
    #[arg(long, value_name = "CODE", num_args = 1.., requires = "request")]
    check_code: Vec<String>,
    /// Where to write the installation file; by default beside the request's file, or else here. Without --request, an
    /// empty directory on this machine in which a charger without a meter is installed, for a trial
    #[arg(long, value_name = "DIR", value_parser = parse_absolute_path)]
    output_directory: Option<PathBuf>,
    /// The address on which a charger on this machine listens for phones
    #[arg(long, value_name = "ADDRESS", default_value_t = DEFAULT_LISTEN_ADDRESS, conflicts_with = "request")]
    listen: SocketAddr,
    /// Enrol a new charger without waiting for the validators: confirm that no other copy of this office, lost or
    /// running, has enrolled a charger that this one does not know
    #[arg(long)]
    pub only_office: bool,
    /// Options of release 0.2.0, which are refused with the new steps.
    #[arg(long, alias = "no-meter", hide = true, action = clap::ArgAction::Count)]
    system: u8,
}

pub struct Machine {
    pub request: InstallationRequest,
    destination: Destination,
}

enum Destination {
    File(PathBuf),
    Local(Installer, Site),
}

impl MachineArguments {
    pub fn prepare_machine(self, is_dry_run: bool) -> anyhow::Result<Machine> {
        ensure!(
            self.system == 0,
            "--system and --no-meter have been removed; run `charger install` on the machine, and pass its --request"
        );
        if let Some(directory) = self.output_directory.as_ref().filter(|_| self.request.is_empty()) {
            ensure!(!is_dry_run, "this command has no dry run without --request");
            let (installer, site) =
                (Installer::for_directory(directory)?, Site { listen: self.listen, stations: None });
            return Ok(Machine {
                request: installer.prepare_request()?,
                destination: Destination::Local(installer, site),
            });
        }
        let text = self.request.join(" ");
        let check_code = self.check_code.join(" ");
        let (request, request_directory) = match Path::new(&text) {
            path if path.is_dir() => (find_request(path, &list_files(path, REQUEST_EXTENSION)?, &check_code)?, path),
            path if path.exists() => (find_request(path, &[path.into()], &check_code)?, path.parent().unwrap_or(path)),
            _ => (text.parse().with_context(|| format!("--request {text:?} is no file and no code"))?, Path::new("")),
        };
        ensure!(
            check_code.is_empty() || request.has_check_code(&check_code),
            "--check-code {check_code:?} is not that of this request"
        );
        let directory = self.output_directory.as_deref().unwrap_or(request_directory);
        ensure!(directory.join(".").is_dir(), "--output-directory {} is no directory", directory.display());
        let destination = Destination::File(directory.join(request.format_file_name(INSTALLATION_EXTENSION)));
        Ok(Machine { request, destination })
    }
}

/// Whoever carries `source` can add or swap a request, so only the technician's `check_code` selects one of its `paths`.
fn find_request(source: &Path, paths: &[PathBuf], check_code: &str) -> anyhow::Result<InstallationRequest> {
    let source = source.display();
    ensure!(!paths.is_empty(), "{source} holds no request; run `charger install` on the machine first");
    ensure!(!check_code.is_empty(), "a request in a file needs --check-code; ask the technician for it");
    let requests = Vec::from_iter(paths.iter().map(|path| InstallationRequest::read(path)));
    if let Some(request) = requests.iter().flatten().find(|request| request.has_check_code(check_code)) {
        return Ok(request.clone());
    }
    let message = format!("{source} holds no request with check code {check_code:?}");
    requests.into_iter().try_for_each(|request| request.map(drop)).context(message.clone())?;
    bail!("{message}; the code is mistyped, or the request has been swapped")
}

impl Machine {
    pub fn deliver_answer(
        &self,
        IssuedCharger { charger, index, file_bytes }: IssuedCharger,
    ) -> anyhow::Result<Output> {
        let (field, path) = match &self.destination {
            Destination::File(path) => {
                write_output_file(path, |output| output.write_all(&file_bytes))
                    .context("the charger is issued, but its file is not written; repeat the command")?;
                ("file", path.clone())
            }
            Destination::Local(installer, site) => {
                installer.install_charger(&InstallationFile::decode_file(&file_bytes)?, site)?;
                ("config", installer.get_config_path())
            }
        };
        let text = format!("Issued charger {charger}: {}", path.display());
        Ok(Output::new(&json!({ "charger": charger, "index": index, field: path }), text))
    }
}
