//! `cowbridge proof`.

mod verdict;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use cowbridge_charger_service::ChargerConfig;
use cowbridge_protocol::{ChargerId, Evidence, Hash, Record};
use cowbridge_runtime::{FileFormat, PortableFile, RosterFile};
use serde::{Deserialize, Serialize};
use serde_json::json;

use verdict::judge_evidence;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the evidence that a charger holds against another one
    Export(ExportArguments),
    /// Verify an exported proof, and explain what the charger did
    Show(CheckArguments),
    /// Verify an exported proof. Exits with 1 unless it convicts the charger that it names
    Verify(CheckArguments),
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The convicted charger, as `charger status` lists it
    charger: String,
    /// The configuration of the charger that holds the evidence
    #[arg(long, short, value_name = "FILE", default_value = "charger.toml")]
    config: PathBuf,
    /// Where to write the proof
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("verifier").required(true))]
pub struct CheckArguments {
    /// The file written by `proof export`
    proof: PathBuf,
    /// The cooperative's roster file. It suffices for conflicting signatures
    #[arg(long, value_name = "FILE", group = "verifier")]
    roster: Option<PathBuf>,
    /// A charger's configuration. An invalid entry or a false receipt needs its ledger
    #[arg(long, short, value_name = "FILE", group = "verifier")]
    config: Option<PathBuf>,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize, Serialize)]
struct ProofFile {
    network: Hash,
    accused: ChargerId,
    /// Lets an older roster verify evidence against a charger that joined later.
    enrollment: Option<Arc<Record>>,
    evidence: Arc<Evidence>,
}

impl PortableFile for ProofFile {
    const KIND: &'static str = "proof";
    const VERSION: u16 = 1;
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Export(arguments) => export_proof(arguments)?,
        Command::Show(arguments) => check_proof(arguments, true)?,
        Command::Verify(arguments) => check_proof(arguments, false)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn export_proof(ExportArguments { charger: name, config, output }: ExportArguments) -> anyhow::Result<()> {
    let charger = ChargerConfig::read(&config)?.inspect_charger()?;
    let (node, directory) = (charger.get_node(), charger.get_node().get_replica().get_directory());
    let accused = directory.find_charger(&name).with_context(|| format!("charger {name:?} is not in the roster"))?;
    let accused =
        directory.list_charger_logs(accused).find(|id| node.get_evidence().contains_key(id)).unwrap_or(accused);
    let evidence = node.get_evidence().get(&accused).cloned();
    let evidence = evidence.with_context(|| format!("this charger holds no evidence against {name:?}"))?;
    let enrollment = directory.get_enrollment(accused).cloned();
    ProofFile { network: *directory.get_network(), accused, enrollment, evidence }.write_output(&output)?;
    println!("Wrote the evidence against {name} to {}", output.display());
    Ok(())
}

fn check_proof(arguments: CheckArguments, prints_explanation: bool) -> anyhow::Result<()> {
    let (path, file) = (arguments.proof.display(), ProofFile::read(&arguments.proof)?);
    let charger = arguments.config.map(|path| ChargerConfig::read(&path)?.inspect_charger()).transpose()?;
    let node = charger.as_ref().map(|charger| charger.get_node());
    let mut directory = match node {
        Some(node) => node.get_replica().get_directory().clone(),
        None => RosterFile::read(&arguments.roster.expect("clap requires a verifier"))?.build_directory()?,
    };
    ensure!(file.network == *directory.get_network(), "{path} belongs to another cooperative");
    if let Some(enrollment) = file.enrollment {
        directory.apply_record(&directory.verify_record(Arc::unwrap_or_clone(enrollment))?);
    }
    let name = directory.format_charger(file.accused);
    let verdict =
        judge_evidence(&file.evidence, &directory, node).with_context(|| format!("{path} is not verified"))?;
    let convicted_name = directory.format_charger(verdict.charger);
    ensure!(verdict.charger == file.accused, "{path} names {name}, but its evidence is against {convicted_name}");
    if arguments.json {
        println!("{:#}", json!({ "charger": name, "kind": verdict.kind, "explanation": verdict.explanation }));
    } else {
        println!("Valid: convicts {name} ({})", verdict.kind);
        if prints_explanation {
            println!("{}", verdict.explanation);
        }
    }
    Ok(())
}
