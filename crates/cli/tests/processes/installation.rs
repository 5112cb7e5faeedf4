//! `charger install` and `office replace-charger`, and what copies of their files can do.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use cowbridge_node::load_identity;
use cowbridge_runtime::FileFormat;
use cowbridge_runtime::installation::{InstallationFile, list_files};
use cowbridge_storage::FileDisk;
use serde_json::json;

use crate::cooperative::Cooperative;

const SITE: &str = "--no-meter --listen 127.0.0.1:0";
const SECURE_DIRECTORY: &str = "var/lib/cowbridge-secure";

impl Cooperative {
    /// Requires that the machine is not installed afterwards. Returns its request code.
    #[track_caller]
    fn request_installation(&self, machine: &str, stick: &str) -> String {
        fs::create_dir_all(self.get_path(stick)).unwrap();
        let output = self.build_command(&format!("charger install {stick} --root {machine} {SITE}")).output().unwrap();
        assert_eq!(output.status.code(), Some(3), "{output:?}");
        String::from_utf8(output.stdout).unwrap().lines().find_map(|line| line.strip_prefix("    ")).unwrap().into()
    }

    /// Returns the office's options for the request that `machine` writes into `stick`.
    fn format_request(&self, machine: &str, stick: &str) -> String {
        let output = self.build_command(&format!("charger install {stick} --root {machine}")).output().unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        let check_code = report.lines().find_map(|line| line.strip_prefix("Check code: ")).unwrap();
        format!("--request {stick} --check-code {check_code}")
    }

    /// Returns the code of `machine`, whose answer with the new charger `e` is then in `stick`.
    fn prepare_stick(&self) -> String {
        let code = self.request_installation("machine", "stick");
        self.run_command(&format!("office enroll-charger e --valley s {}", self.format_request("machine", "stick")));
        code
    }

    fn install_and_start(&mut self, name: &str, machine: &str) {
        let report = self.run_command(&format!("charger install stick --root {machine} {SITE}"));
        assert!(report.contains(&format!("is charger {name}.")), "{report}");
        self.edit_config(&format!("{machine}/etc/cowbridge"), "\nmeter =", "\nsession_duration_s = 86400\nmeter =");
        self.start_process(name, &format!("charger run --json -c {machine}/etc/cowbridge/charger.toml"));
        self.run_command(&self.format_plug_in(name, ""));
    }

    fn write_file(&self, file: &str, text: &str) {
        fs::create_dir_all(self.get_path(file).parent().unwrap()).unwrap();
        fs::write(self.get_path(file), text).unwrap();
    }

    fn read_file(&self, file: &str) -> String {
        fs::read_to_string(self.get_path(file)).unwrap()
    }
}

#[test]
fn leftover_copy_of_a_charger_directory_does_not_start() {
    let mut cooperative = Cooperative::create();
    cooperative.copy_files("a", "leftover");
    cooperative.start_charger("a");
    cooperative.top_up("a", 50);
    cooperative.pay("a", 10);
    cooperative.kill_charger("a");
    // A charger that does start fails on this address, and does not run for good.
    let occupied_port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cooperative.edit_config("leftover", "127.0.0.1:0", &occupied_port.local_addr().unwrap().to_string());
    cooperative.assert_failure("charger run -c leftover/charger.toml", "is a copy");

    fs::rename(cooperative.get_path("a"), cooperative.get_path("moved")).unwrap();
    cooperative.start_charger("moved");
    cooperative.kill_charger("moved");
    cooperative.copy_files("leftover", "moved");
    cooperative.assert_failure("charger run -c moved/charger.toml", "is a copy");
    fs::remove_dir_all(cooperative.get_path("moved")).unwrap();
    cooperative.copy_files("leftover", "a");
    cooperative.assert_failure("charger run -c a/charger.toml", "is a copy");
}

#[test]
fn no_copy_from_before_the_installation_starts_a_second_history() {
    let mut cooperative = Cooperative::create();
    let code = cooperative.prepare_stick();
    cooperative.copy_files("stick", "leftover");
    ["clone", "backup"].iter().for_each(|target| cooperative.copy_files("machine", target));
    cooperative.install_and_start("e", "machine");
    cooperative.top_up("e", 50);
    cooperative.pay("e", 10);
    cooperative.kill_charger("e");

    let secure_directory = cooperative.get_path("machine").join(SECURE_DIRECTORY);
    let identity = load_identity(&FileDisk::open_read_only(&secure_directory).unwrap()).unwrap();
    let answer = fs::read(&list_files(&cooperative.get_path("leftover"), "installation").unwrap()[0]).unwrap();
    let key: [u8; 32] = identity.secret_key.into();
    assert!(answer.windows(key.len()).all(|window| window != key));

    cooperative.copy_files("machine", "twin");
    cooperative.assert_failure(&format!("charger install leftover --root twin {SITE}"), "is a copy");
    let assert_new_request = |machine| {
        let new_code = cooperative.request_installation(machine, "leftover");
        assert_ne!(new_code, code);
        cooperative.assert_failure(&format!("office enroll-charger e --request {new_code}"), "has already been issued");
    };
    assert_new_request("other");
    assert_new_request("clone");
    ["identity", "identity.0", "identity.1"].iter().for_each(|file| _ = fs::remove_file(secure_directory.join(file)));
    assert_new_request("machine");
    cooperative.copy_files("backup", "machine");
    assert_new_request("machine");
    fs::remove_dir_all(cooperative.get_path("machine")).unwrap();
    cooperative.copy_files("backup", "machine");
    assert_new_request("machine");
}

#[test]
fn charger_that_has_moved_to_another_disk_keeps_its_identity() {
    let mut cooperative = Cooperative::start();
    let first_receipt = cooperative.pay("a", 10);
    cooperative.kill_charger("a");
    // This is what `mv` does between two file systems.
    cooperative.copy_files("a", "moved");
    fs::remove_dir_all(cooperative.get_path("a")).unwrap();
    cooperative.assert_failure("charger run -c moved/charger.toml", "charger confirm-move");
    cooperative.run_command("charger confirm-move -c moved/charger.toml");
    cooperative.start_charger("moved");
    cooperative.kill_charger("moved");

    cooperative.write_file("moved/secure/binding", "damaged");
    cooperative.assert_failure("charger run -c moved/charger.toml", "charger confirm-move");
    cooperative.run_command("charger confirm-move -c moved/charger.toml");
    cooperative.start_charger("moved");
    let second_receipt = cooperative.pay("moved", 50);
    assert_eq!(second_receipt["paid_wh"], 40_000);
    cooperative.carry_updates();
    cooperative.assert_final_payments(&[&first_receipt, &second_receipt]);
}

#[test]
fn move_to_a_ram_disk_cannot_be_confirmed() {
    let mut cooperative = Cooperative::create();
    cooperative.start_charger("a");
    cooperative.kill_charger("a");
    let ram_disk = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = ram_disk.path().to_str().unwrap();
    cooperative.copy_files("a/secure", path);
    cooperative.edit_config("a", r#"secure_directory = "secure""#, &format!("secure_directory = {path:?}"));
    cooperative.assert_failure("charger confirm-move -c a/charger.toml", "tmpfs cannot keep");

    let data_disk = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = data_disk.path().to_str().unwrap();
    cooperative.copy_files("a/data", path);
    cooperative.edit_config("a", r#"data_directory = "data""#, &format!("data_directory = {path:?}"));
    cooperative.assert_failure("charger confirm-move -c a/charger.toml", "tmpfs cannot keep");
}

#[test]
fn only_the_owner_of_a_charger_imports_a_bundle() {
    let cooperative = Cooperative::create();
    let directory = cooperative.get_path("a/secure");
    // Only root can give a directory away. For every other user, `/usr` has another owner.
    if std::os::unix::fs::chown(&directory, Some(directory.metadata().unwrap().uid() + 1), None).is_err() {
        cooperative.edit_config("a", r#"secure_directory = "secure""#, r#"secure_directory = "/usr""#);
    }
    cooperative.assert_failure("charger import -c a/charger.toml bundle", "sudo -u cowbridge");
}

#[test]
fn leftover_or_outdated_copy_cannot_be_confirmed() {
    let mut cooperative = Cooperative::create();
    cooperative.copy_files("a", "leftover");
    cooperative.start_charger("a");
    cooperative.top_up("a", 50);
    cooperative.pay("a", 10);
    cooperative.kill_charger("a");
    cooperative.copy_files("a/secure", "backup");
    cooperative.start_charger("a");
    cooperative.pay("a", 10);
    cooperative.kill_charger("a");
    cooperative.assert_failure("charger confirm-move -c leftover/charger.toml", "before the charger's first start");
    cooperative.copy_files("backup", "a/secure");
    cooperative.assert_failure("charger confirm-move -c a/charger.toml", "is older than");
    cooperative.assert_failure("charger run -c a/charger.toml", "is a copy");
}

#[test]
fn backup_from_the_current_run_does_not_start_if_it_is_copied_back_in_place() {
    let mut cooperative = Cooperative::start();
    cooperative.pay("a", 10);
    cooperative.copy_files("a", "backup");
    cooperative.pay("a", 10);
    cooperative.kill_charger("a");
    cooperative.copy_files("backup", "a");
    cooperative.assert_failure("charger run -c a/charger.toml", "is a copy");
}

#[test]
fn machine_that_has_lost_all_but_its_secure_directory_keeps_its_identity() {
    let mut cooperative = Cooperative::create();
    let code = cooperative.prepare_stick();
    cooperative.install_and_start("e", "machine");
    cooperative.top_up("e", 50);
    cooperative.pay("e", 10);
    cooperative.kill_charger("e");
    cooperative.issue_charger("later", "--valley s");
    for directory in ["machine/etc", "machine/var/lib/cowbridge"] {
        fs::remove_dir_all(cooperative.get_path(directory)).unwrap();
    }
    assert_eq!(cooperative.prepare_stick(), code);
    cooperative.install_and_start("e", "machine");
    assert_eq!(cooperative.pay("e", 50)["paid_wh"], 40_000);
}

#[test]
fn reinstalled_machine_keeps_the_quorum_set_that_it_last_ran_with() {
    let mut cooperative = Cooperative::create();
    cooperative.prepare_stick();
    cooperative.install_and_start("e", "machine");
    cooperative.kill_charger("e");
    let read_sets = |cooperative: &Cooperative| {
        let config: toml::Table = cooperative.read_file("machine/etc/cowbridge/charger.toml").parse().unwrap();
        ["quorum_set", "valley_quorum_sets"].map(|key| config.get(key).cloned())
    };
    let sets = read_sets(&cooperative);
    cooperative.write_file("office/office.toml", "[quorum_set]\nthreshold = 1\nvalidators = [\"a\"]");
    fs::remove_dir_all(cooperative.get_path("machine/etc")).unwrap();
    cooperative.prepare_stick();
    cooperative.install_and_start("e", "machine");
    assert_eq!(read_sets(&cooperative), sets);
}

#[test]
fn request_that_was_swapped_on_the_stick_gets_no_key() {
    let cooperative = Cooperative::create();
    cooperative.request_installation("machine", "stick");
    let options = cooperative.format_request("machine", "stick");
    fs::remove_dir_all(cooperative.get_path("stick")).unwrap();
    cooperative.request_installation("other", "stick");
    cooperative.assert_failure("office enroll-charger e --valley s --request stick", "--check-code");
    cooperative.assert_failure(&format!("office enroll-charger e --valley s {options}"), "no request with");
    cooperative.assert_failure(&format!("office replace-charger a {options}"), "no request with");

    cooperative.write_file("stick/damaged.request", "");
    let code = cooperative.request_installation("machine", "stick");
    let typed_code = options.rsplit_once(' ').unwrap().1.to_lowercase().replace('-', " ");
    cooperative.run_command(&format!("office enroll-charger e --valley s --request stick --check-code {typed_code}"));
    assert!(cooperative.get_path(&format!("stick/{}.installation", &code[..11])).exists());
}

#[test]
fn restored_office_does_not_repeat_a_trial_charger() {
    let cooperative = Cooperative::create_empty();
    cooperative.write_file("chargers.csv", "charger_id,valley\na,n\nb,n\nc,n\nd,n\n");
    cooperative.write_file("passphrase", "four chargers in one valley");
    cooperative.run_command("office init chargers.csv");
    cooperative.issue_charger("a", "");
    cooperative.run_command("office backup backup --passphrase-file passphrase");
    for name in ["b", "c"] {
        fs::remove_dir_all(cooperative.get_path("office")).unwrap();
        cooperative.run_command("office restore backup --passphrase-file passphrase");
        cooperative.issue_charger(name, "");
    }
    cooperative.assert_failure("office enroll-charger b --output-directory twin", "cannot tell whether");
}

#[test]
fn replacement_does_not_wait_for_a_wrong_last_entry() {
    let mut cooperative = Cooperative::start();
    cooperative.start_process("office", "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0");
    cooperative.issue_charger("e", "--valley s");
    cooperative.carry_updates();
    cooperative.top_up("e", 20);
    cooperative.run_command("office retire e --last-entry 7 --grace-days 0");
    let code = cooperative.request_installation("machine", "stick");
    cooperative
        .run_command(&format!("office replace-charger e --grace-days 0 --output-directory stick --request {code}"));
    cooperative.install_and_start("e-2", "machine");
    for _ in 0..3 {
        cooperative.run_command("office run-duties");
        cooperative.carry_updates();
    }
    assert_eq!(cooperative.pay("e-2", 20)["paid_wh"], 20_000);
}

#[test]
fn wallet_does_not_count_on_a_replaced_charger_unless_that_is_cancelled() {
    let mut cooperative = Cooperative::start();
    cooperative.start_process("office", "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0");
    let date = jiff::Zoned::now().date() + jiff::Span::new().days(5);
    cooperative.run_command(&format!("phone plan a --kwh 10 --date {date}"));
    let replace_charger = |machine| {
        let code = cooperative.request_installation(machine, "stick");
        cooperative.run_json(&format!("office replace-charger a --request {code}"))["charger"].take()
    };
    let count_positions = || {
        cooperative.run_command(&cooperative.format_plug_in("office", ""));
        let balance = cooperative.run_json("phone balance");
        ["available", "stranded"].map(|field| balance[field].as_array().unwrap().len())
    };
    assert_eq!(replace_charger("machine"), "a-2");
    assert_eq!(count_positions(), [0, 1]);
    assert!(cooperative.run_command("phone plan --list").contains("a-2"));
    cooperative.run_command("office retire a --cancel --dry-run");
    assert_eq!(count_positions(), [0, 1]);
    cooperative.run_command("office retire a --cancel");
    assert_eq!(count_positions(), [1, 0]);
    assert_eq!(replace_charger("other"), "a-3");
    assert_eq!(count_positions(), [0, 1]);
}

#[test]
fn disk_image_with_an_open_request_is_useless_on_other_hardware() {
    let cooperative = Cooperative::create();
    cooperative.write_file("machine/sys/class/dmi/id/product_uuid", "first");
    let code = cooperative.prepare_stick();
    cooperative.write_file("machine/sys/class/dmi/id/product_uuid", "second");
    assert_ne!(cooperative.request_installation("machine", "stick"), code);
}

#[test]
fn wiped_machine_becomes_the_successor_and_gets_the_credit() {
    let mut cooperative = Cooperative::start();
    cooperative.start_process("office", "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0");
    cooperative.prepare_stick();
    cooperative.install_and_start("e", "machine");
    cooperative.run_command("phone usual-chargers e,a");
    cooperative.run_command("phone -d second init office/roster --usual-chargers b,e");
    cooperative.top_up("e", 50);
    cooperative.pay("e", 10);
    cooperative.carry_updates();
    cooperative.kill_charger("e");

    fs::remove_dir_all(cooperative.get_path("machine").join(SECURE_DIRECTORY)).unwrap();
    cooperative.request_installation("machine", "stick");
    let options = cooperative.format_request("machine", "stick");
    let replacement = &format!("office replace-charger e {options} --grace-days 0");
    assert_eq!(cooperative.run_json(&format!("{replacement} --name x --dry-run"))["notice"]["credit_wh"], 40_000);
    cooperative.assert_failure(&format!("{replacement} --name a"), "already enrolled");
    cooperative.assert_failure("office retire e --cancel", "retirement");
    assert_eq!(cooperative.run_json(replacement)["index"], cooperative.run_json(replacement)["index"]);
    cooperative.request_installation("other", "other-stick");
    let options = cooperative.format_request("other", "other-stick");
    cooperative.assert_failure(&format!("office replace-charger e {options}"), "already been replaced by \"e-2\"");

    cooperative.run_command("office run-duties");
    // The phone has not heard of the replacement.
    cooperative.top_up("e", 5);
    let balance = cooperative.run_command("phone balance");
    assert!(balance.contains("5 kWh at e-2") && balance.contains("55 kWh available"), "{balance}");
    cooperative.install_and_start("e-2", "machine");
    assert_eq!(cooperative.pay("e-2", 20)["paid_wh"], 5_000);
    assert_eq!(cooperative.run_json("phone usual-chargers")["chargers"], json!(["e-2", "a"]));
    cooperative.run_command(&cooperative.format_plug_in("e-2", "-d second"));
    assert_eq!(cooperative.run_json("phone -d second usual-chargers")["chargers"], json!(["b", "e-2"]));
    for _ in 0..3 {
        cooperative.run_command("office run-duties");
        cooperative.carry_updates();
    }
    assert_eq!(cooperative.pay("e-2", 100)["paid_wh"], 40_000);
    assert_eq!(cooperative.get_status("a")["convicted"], json!([]));
    cooperative.carry_updates();
    cooperative.run_command("office reconcile");
    assert_eq!(cooperative.run_json(&format!("office replace-charger e-2 {options}"))["charger"], "e-3");
}

#[test]
fn late_installation_and_successor_of_a_stolen_charger_get_the_current_ledger_key() {
    let mut cooperative = Cooperative::start();
    cooperative.start_process("office", "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0");
    cooperative.prepare_stick();
    let receipts = ["x", "y"].map(|name| {
        cooperative.issue_charger(name, "--valley s");
        cooperative.run_command(&format!("office retire {name} --stolen"));
        cooperative.carry_updates();
        cooperative.pay("a", 10)
    });
    cooperative.request_installation("other", "stick");
    let options = cooperative.format_request("other", "stick");
    assert_eq!(cooperative.run_json(&format!("office replace-charger y {options}"))["notice"], json!(null));
    cooperative.install_and_start("e", "machine");
    cooperative.install_and_start("y-2", "other");
    cooperative.carry_updates();
    for machine in ["machine", "other"] {
        let ledger = cooperative.export_ledger(&format!("{machine}/etc/cowbridge"));
        assert!(receipts.iter().all(|it| ledger.contains(it["entry_hash"].as_str().unwrap())), "{machine}: {ledger}");
    }
}

#[test]
fn lost_damaged_or_altered_answer_is_written_again() {
    let mut cooperative = Cooperative::create();
    let code = cooperative.prepare_stick();
    let path = list_files(&cooperative.get_path("stick"), "installation").unwrap().remove(0);
    let installation = format!("charger install stick --root machine {SITE}");
    let mut file = InstallationFile::read(&path).unwrap();
    file.0.value.shared_config = "[quorum_set]\nthreshold = 1\nvalidators = [\"a\"]".into();
    file.write(&path).unwrap();
    cooperative.assert_failure(&installation, "has been altered");
    fs::write(&path, &fs::read(&path).unwrap()[..100]).unwrap();
    cooperative.assert_failure(&installation, "truncated or corrupt");

    cooperative.assert_failure(&format!("office enroll-charger f --valley s --request {code}"), "with charger \"e\"");
    cooperative.assert_failure(&format!("office enroll-charger e --request {}", &code[1..]), "57 letters and digits");
    let typed_code = code.to_lowercase().replace('-', " ");
    let issued = cooperative.run_json(&format!("office enroll-charger e --request {typed_code}"));
    let new_path = cooperative.get_path(issued["file"].as_str().unwrap());
    fs::rename(new_path, cooperative.get_path("stick/Answer (1).INSTALLATION")).unwrap();
    cooperative.install_and_start("e", "machine");
}

#[test]
fn installation_that_fails_at_any_file_is_completed_by_a_repetition() {
    let mut cooperative = Cooperative::create();
    cooperative.prepare_stick();
    let config_files = ["genesis", "app-url", "charger.toml"].map(|file| format!("etc/cowbridge/{file}"));
    let secure_files = ["quorum-set", "own-guard", "block-guard", "vote-guard", "binding.new"];
    for file in config_files.into_iter().chain(secure_files.map(|file| format!("{SECURE_DIRECTORY}/{file}"))) {
        let path = cooperative.get_path("machine").join(&file);
        fs::create_dir_all(&path).unwrap();
        cooperative.assert_failure(&format!("charger install stick --root machine {SITE}"), "Is a directory");
        fs::remove_dir(path).unwrap();
    }
    cooperative.install_and_start("e", "machine");
    cooperative.top_up("e", 50);
    cooperative.pay("e", 10);
    cooperative.run_command(&format!("charger install stick --root machine {SITE}"));
    assert_eq!(cooperative.pay("e", 50)["paid_wh"], 40_000);
}

#[test]
fn installation_sets_up_stations_access_point_and_labels() {
    let cooperative = Cooperative::create();
    cooperative.write_file("office/app.toml", "url = \"https://app.example.org\"\nlisten = \"127.0.0.1:0\"");
    cooperative.prepare_stick();
    let command = "charger install stick --root machine --country at --wifi-interface wlp1s0";
    let stations = format!("{command} --station-listen 127.0.0.1:9000 --station north=22+7.4");
    cooperative.assert_failure(command, "nothing closes sessions");
    cooperative.assert_failure(&format!("{stations} --station south=50000"), "maximum_power_w=50000000");
    let report = cooperative.run_command(&format!("{stations} --station south=50"));
    assert_eq!(cooperative.run_command(&format!("{stations} --station south=50")), report);
    cooperative.assert_failure(&stations, "already charger \"e\", with other stations");

    let config: toml::Table = cooperative.read_file("machine/etc/cowbridge/charger.toml").parse().unwrap();
    let south = &config["ocpp"]["stations"][1];
    assert_eq!(config["listen"].as_str(), Some("10.74.20.1:7420"));
    assert_eq!(json!(south["connectors"]), json!([{ "number": 3, "ocpp_id": 1, "maximum_power_w": 50_000 }]));
    let password = south["password"].as_str().unwrap();
    assert!(report.contains(&format!("ws://127.0.0.1:9000/south, user south, password {password}")), "{report}");
    assert!(cooperative.read_file("machine/etc/hostapd/hostapd.conf").contains("=wlp1s0\ncountry_code=AT\n"));
    assert!(cooperative.read_file("machine/etc/systemd/network/50-cowbridge.network").contains("Name=wlp1s0\n"));
    assert_eq!(cooperative.read_file("stick/labels-e.html").matches("<section>").count(), 3);
    let get_mode = |file| cooperative.get_path("machine").join(file).metadata().unwrap().mode() & 0o777;
    assert_eq!(["etc/cowbridge/charger.toml", SECURE_DIRECTORY].map(get_mode), [0o640, 0o700]);

    fs::remove_dir_all(cooperative.get_path("machine").join(SECURE_DIRECTORY)).unwrap();
    cooperative.request_installation("machine", "stick");
    cooperative.run_command(&format!("office replace-charger e {}", cooperative.format_request("machine", "stick")));
    assert!(cooperative.run_command(&format!("{stations} --station south=50")).contains(password));
}

#[test]
fn installation_leaves_the_release_keys_readable_for_an_office() {
    let cooperative = Cooperative::create();
    cooperative.prepare_stick();
    for expected_mode in [0o750, 0o751] {
        cooperative.run_command(&format!("charger install stick --root machine {SITE}"));
        assert_eq!(cooperative.get_path("machine/etc/cowbridge").metadata().unwrap().mode() & 0o777, expected_mode);
        cooperative.write_file("machine/usr/lib/systemd/system/cowbridge-office.service", "");
    }
}

#[test]
#[ignore = "needs root, to change owners, and systemctl"]
fn packaged_installation_sets_owners_and_enables_the_services() {
    let cooperative = Cooperative::create();
    cooperative.prepare_stick();
    let command = "charger install stick --root machine --country CH --no-meter";
    let units = ["cowbridge-charger.service", "hostapd.service", "systemd-networkd.service"];
    for (index, unit) in units.iter().enumerate() {
        if index > 0 {
            cooperative.assert_failure(command, &format!("needs {unit}"));
        }
        cooperative
            .write_file(&format!("machine/usr/lib/systemd/system/{unit}"), "[Install]\nWantedBy=multi-user.target");
    }
    let run_systemctl = |verb, unit| {
        let output =
            Command::new("systemctl").arg("--root").arg(cooperative.get_path("machine")).args([verb, unit]).output();
        output.unwrap().status.success()
    };
    assert!(run_systemctl("mask", "hostapd.service"));
    cooperative.write_file("machine/etc/passwd", "root:x:0:0:::\ncowbridge:x:901:902:::\n");
    cooperative.run_command(command);
    assert_eq!(units.map(|unit| run_systemctl("is-enabled", unit)), [true; 3]);
    let get_owner =
        |file| cooperative.get_path("machine").join(file).metadata().map(|it| (it.uid(), it.gid())).unwrap();
    let files = ["etc/cowbridge/genesis", "var/lib/cowbridge", "var/lib/cowbridge-secure/binding"];
    assert_eq!(files.map(get_owner), [(0, 902), (901, 902), (901, 902)]);

    // A new system gives the user another ID, and the data directory has survived.
    cooperative.write_file("machine/var/lib/cowbridge/builds/a", "");
    cooperative.write_file("machine/etc/passwd", "cowbridge:x:903:904:::\n");
    cooperative.run_command(command);
    assert_eq!(["var/lib/cowbridge/builds", "var/lib/cowbridge/builds/a"].map(get_owner), [(903, 904); 2]);

    let (link_path, disk_path) =
        (cooperative.get_path("machine/var/lib/cowbridge"), cooperative.get_path("machine/disk"));
    fs::rename(&link_path, &disk_path).unwrap();
    std::os::unix::fs::symlink(&disk_path, &link_path).unwrap();
    cooperative.write_file("machine/etc/passwd", "cowbridge:x:905:906:::\n");
    cooperative.run_command(command);
    assert_eq!(["disk", "disk/builds/a"].map(get_owner), [(905, 906); 2]);
}
