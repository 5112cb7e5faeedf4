//! Tries a candidate in a temporary cooperative with keys of its own, while the real charger goes on selling.
//!
//! Two chargers on loopback each need the other's vote. Both start with this build and sell. One then changes to the
//! candidate and sells again, and this build must finalize all of it. So a candidate that cannot open this build's files,
//! sell, relay or vote, or that signs an invalid entry or a second history, never runs with the real key.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, process, thread};

use anyhow::{Context, bail, ensure};
use cowbridge_protocol::SoftwareVersion;
use cowbridge_runtime::ChildProcess;
use serde_json::Value;

use super::launcher::{Role, find_packaged_build};

const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An entry is final after four at most.
const MAX_ROUND_COUNT: usize = 8;
const CHARGERS: [&str; 2] = ["old", "new"];
const CONFIG: &str = r#"
genesis = "genesis"
data_directory = "data"
secure_directory = "secure"
listen = "127.0.0.1:0"
meter = "full"
session_duration_s = 86400
quorum_set = { threshold = 2, validators = ["old", "new"] }
"#;

/// Uses `directory`, and removes it.
pub(super) fn run_self_test(candidate: &Path, version: SoftwareVersion, directory: &Path) -> anyhow::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir(directory)?;
    let test = SelfTest { own_build: env::current_exe()?, directory: directory.into() };
    let result = test.try_candidate(&candidate.canonicalize()?, version).context("self-test");
    fs::remove_dir_all(directory)?;
    result
}

struct SelfTest {
    own_build: PathBuf,
    directory: PathBuf,
}

struct TestCharger {
    _process: ChildProcess,
    address: String,
}

impl SelfTest {
    fn try_candidate(&self, candidate: &Path, version: SoftwareVersion) -> anyhow::Result<()> {
        self.found_cooperative()?;
        let plug_in =
            |charger: &TestCharger, options| self.run_command(&format!("phone plug-in {} {options}", charger.address));
        let old = self.start_charger(&self.own_build, "old")?;
        plug_in(&self.start_charger(&self.own_build, "new")?, "--kwh 1")?;
        plug_in(&old, "")?;
        plug_in(&self.start_charger(candidate, "new")?, "--kwh 2")?;
        // It must also read its own files.
        let new = self.start_charger(candidate, "new")?;
        plug_in(&new, "--kwh 3")?;
        let status: Value =
            serde_json::from_str(&self.run_command("charger status --config new/charger.toml --json")?)?;
        let actual_version = &status["software_version"];
        ensure!(*actual_version == version.to_string(), "release {version} holds a build of version {actual_version}");
        for _ in 0..MAX_ROUND_COUNT {
            plug_in(&new, "")?;
            plug_in(&old, "")?;
            self.run_command("charger export --config old/charger.toml --ledger ledger.csv")?;
            if fs::read_to_string(self.directory.join("ledger.csv"))?.matches(",payment,").count() == 3 {
                drop(new);
                self.try_fallback("this build")?;
                return self.try_package(candidate);
            }
        }
        bail!("its sales do not become final")
    }

    /// A charger that loses its data directory loses its builds too, and starts the package. This build may read files
    /// that the package cannot, so the package gets a test of its own, in a cooperative that it has founded.
    fn try_package(&self, candidate: &Path) -> anyhow::Result<()> {
        let Some(path) = find_packaged_build().filter(|path| *path != self.own_build) else { return Ok(()) };
        let directory = self.directory.join("package");
        fs::create_dir(&directory)?;
        let package_test = Self { own_build: path, directory: directory.clone() };
        package_test.found_cooperative()?;
        let own_test = Self { own_build: self.own_build.clone(), directory };
        for executable in [&self.own_build, candidate] {
            let charger = own_test.start_charger(executable, "new")?;
            own_test.run_command(&format!("phone plug-in {} --kwh 1", charger.address))?;
        }
        package_test.try_fallback("the packaged build")
    }

    /// `description` names `own_build` in the error.
    fn try_fallback(&self, description: &str) -> anyhow::Result<()> {
        fs::remove_dir_all(self.directory.join("new/data"))?;
        let result = self.start_charger(&self.own_build, "new").map(drop);
        result.with_context(|| {
            format!("{description} cannot start on the secure directory that it leaves; install it as a package")
        })
    }

    fn found_cooperative(&self) -> anyhow::Result<()> {
        fs::write(self.directory.join("chargers.csv"), "charger_id,valley\nold,test\nnew,test\n")?;
        self.run_command("office init chargers.csv --vote-on-sight")?;
        for name in CHARGERS {
            self.run_command(&format!("office enroll-charger {name} --output-directory {name}"))?;
            fs::write(self.directory.join(name).join("charger.toml"), CONFIG)?;
        }
        self.run_command("phone init office/roster")?;
        self.run_command("phone top-up request --kwh 10 --charger new --output request")?;
        self.run_command("office enroll-driver request")?;
        self.run_command("office top-up request --kwh 10 --reference test --output answer")?;
        self.run_command("phone top-up apply answer").map(drop)
    }

    /// Sends the output to `NAME.out` and `NAME.err`.
    fn spawn_process(&self, executable: &Path, arguments: &str, name: &str) -> anyhow::Result<ChildProcess> {
        let create_file = |extension| File::create(self.directory.join(name).with_extension(extension));
        let mut command = Role::SelfTest { parent_id: process::id() }.build_command(executable);
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        command.stdout(create_file("out")?).stderr(create_file("err")?);
        ChildProcess::spawn(command).with_context(|| format!("cannot execute {}", executable.display()))
    }

    fn read_log(&self, name: &str) -> String {
        let bytes = fs::read(self.directory.join(name).with_extension("err")).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into()
    }

    fn read_last_message(&self, name: &str) -> String {
        self.read_log(name).lines().last().unwrap_or("no message").into()
    }

    /// Runs a command of this build, and returns its standard output.
    fn run_command(&self, arguments: &str) -> anyhow::Result<String> {
        let mut process = self.spawn_process(&self.own_build, arguments, "command")?;
        let status = process.wait_until(Instant::now() + STEP_TIMEOUT)?;
        ensure!(status.success(), "`{arguments}` has ended with {status}: {}", self.read_last_message("command"));
        Ok(fs::read_to_string(self.directory.join("command.out"))?)
    }

    fn start_charger(&self, executable: &Path, name: &str) -> anyhow::Result<TestCharger> {
        let mut process =
            self.spawn_process(executable, &format!("charger run --config {name}/charger.toml --json"), name)?;
        let deadline = Instant::now() + STEP_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(status) = process.poll_status()? {
                bail!("the charger has ended with {status}: {}", self.read_last_message(name));
            }
            let find_address = |line| Some(serde_json::from_str::<Value>(line).ok()?["address"].as_str()?.to_owned());
            if let Some(address) =
                self.read_log(name).lines().find(|line| line.contains("listening for phones")).and_then(find_address)
            {
                return Ok(TestCharger { _process: process, address });
            }
            thread::sleep(POLL_INTERVAL);
        }
        bail!("the charger does not listen after {STEP_TIMEOUT:?}")
    }
}
