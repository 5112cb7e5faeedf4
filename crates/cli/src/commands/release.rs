//! `cowbridge release`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};

use anyhow::{Context, ensure};
use cowbridge_protocol::SoftwareVersion;
use cowbridge_release::{Manifest, ReleaseFile, ReleaseKeys, SIGNATURE_NAMESPACE, TARGET, find_target};
use cowbridge_runtime::write_output_file;

pub const DEFAULT_KEYS_PATH: &str = "/etc/cowbridge/release-keys";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Compress an executable into an unsigned release file
    Create {
        executable: PathBuf,
        /// The version that the executable reports, such as 0.3.1
        #[arg(long)]
        version: SoftwareVersion,
        /// The chargers' architecture [default: the one in the ELF header, or else this machine's]
        #[arg(long)]
        target: Option<String>,
        /// Write a delta, for the chargers that run exactly this executable
        #[arg(long, value_name = "EXECUTABLE")]
        base: Option<PathBuf>,
        /// The release keys that chargers use once they have installed this release
        #[arg(long, value_name = "FILE")]
        next_keys: Option<PathBuf>,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Check that a release file yields an executable that you trust, and add your signature with ssh-keygen
    Sign {
        file: PathBuf,
        /// Your own copy of the release's executable
        #[arg(long)]
        executable: PathBuf,
        /// The base of a delta
        #[arg(long, value_name = "EXECUTABLE")]
        base: Option<PathBuf>,
        /// Your own copy of the next release keys, if the release changes them
        #[arg(long, value_name = "FILE")]
        next_keys: Option<PathBuf>,
        /// An Ed25519 SSH key: the private key, or the public key of one in ssh-agent
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Check a release file as a charger does, and print its manifest
    Verify {
        file: PathBuf,
        /// The three release keys
        #[arg(long, value_name = "FILE", default_value = DEFAULT_KEYS_PATH)]
        keys: PathBuf,
        /// The base of a delta
        #[arg(long, value_name = "EXECUTABLE")]
        base: Option<PathBuf>,
    },
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Create { executable: path, version, target, base, next_keys, output } => {
            ensure!(!output.exists(), "{} exists, and may hold signatures; delete it first", output.display());
            let executable = read_file(&path)?;
            let header_target = find_target(&executable);
            let target = target.as_deref().or(header_target).unwrap_or(TARGET);
            ensure!(header_target.is_none_or(|it| it == target), "{} is not built for target={target}", path.display());
            let next_keys = next_keys.as_deref().map(read_keys).transpose()?;
            let manifest = Manifest { next_keys, ..Manifest::new(version, target, &executable) };
            let base = base.as_deref().map(read_file).transpose()?;
            if let Some(base_target) = base.as_deref().and_then(find_target) {
                ensure!(base_target == target, "--base is built for target={base_target}, not for target={target}");
            }
            write_release(&output, &ReleaseFile::create(manifest, &executable, base.as_deref())?)?;
        }
        Command::Sign { file: path, executable, base, next_keys, key } => {
            let mut file = read_release(&path)?;
            let manifest_keys = &file.get_manifest().next_keys;
            ensure!(
                *manifest_keys == next_keys.as_deref().map(read_keys).transpose()?,
                "--next-keys must match the release keys that {} installs:\n{}",
                path.display(),
                manifest_keys.as_ref().map_or("none".into(), ReleaseKeys::to_string),
            );
            file.check_executable(&read_file(&executable)?, &read_base(&file, base)?)
                .with_context(|| format!("{} does not yield {}", path.display(), executable.display()))?;
            file.add_signature(&sign_manifest(&file, &key)?)
                .with_context(|| format!("cannot use {}", key.display()))?;
            write_release(&path, &file)?;
        }
        Command::Verify { file: path, keys, base } => {
            let describe_refusal = || format!("a charger would refuse {}", path.display());
            let release = read_release(&path)?.verify(&read_keys(&keys)?).with_context(describe_refusal)?;
            release.build_executable(&read_base(release.get_file(), base)?).with_context(describe_refusal)?;
            println!("{}\nThe release is valid.", String::from_utf8_lossy(release.get_file().get_manifest_bytes()));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

fn read_keys(path: &Path) -> anyhow::Result<ReleaseKeys> {
    String::from_utf8_lossy(&read_file(path)?).parse().with_context(|| path.display().to_string())
}

fn read_release(path: &Path) -> anyhow::Result<ReleaseFile> {
    ReleaseFile::decode(&read_file(path)?).with_context(|| format!("{} is not a valid release file", path.display()))
}

fn read_base(file: &ReleaseFile, path: Option<PathBuf>) -> anyhow::Result<Vec<u8>> {
    let Some(hash) = file.get_base_hash().map(hex::encode) else { return Ok(Vec::new()) };
    read_file(
        &path.with_context(|| format!("the release is a delta; give --base, the executable with SHA-256 {hash}"))?,
    )
}

fn write_release(path: &Path, file: &ReleaseFile) -> anyhow::Result<()> {
    let bytes = file.encode();
    write_output_file(path, |output| output.write_all(&bytes))?;
    println!(
        "{}\nWrote {} bytes to {}.",
        String::from_utf8_lossy(file.get_manifest_bytes()),
        bytes.len(),
        path.display()
    );
    Ok(())
}

/// ssh-keygen handles passphrases, agents and hardware tokens, so this process never sees the private key.
fn sign_manifest(file: &ReleaseFile, key: &Path) -> anyhow::Result<Vec<u8>> {
    let mut command = std::process::Command::new("ssh-keygen");
    command.args(["-q", "-Y", "sign", "-n", SIGNATURE_NAMESPACE, "-f"]).arg(key);
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .context("cannot run ssh-keygen; install OpenSSH")?;
    let write_result = child.stdin.take().expect("stdin is piped").write_all(file.get_manifest_bytes());
    let output = child.wait_with_output()?;
    ensure!(output.status.success() && write_result.is_ok(), "ssh-keygen cannot sign with {}", key.display());
    Ok(output.stdout)
}
