//! From `release create` to a charger that holds the release.

use std::fs;
use std::process::Command;

use cowbridge_charger_service::ChargerConfig;
use cowbridge_protocol::PieceTree;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use crate::cooperative::Cooperative;

/// Writes three keys, the executables `old` and `new`, and `delta.tar` with one signature.
fn create_delta(cooperative: &Cooperative) {
    let create_key = |name: &str| {
        let mut command = Command::new("ssh-keygen");
        assert!(
            command
                .args(["-q", "-t", "ed25519", "-N", "", "-f"])
                .arg(cooperative.get_path(name))
                .status()
                .unwrap()
                .success()
        );
        fs::read_to_string(cooperative.get_path(&format!("{name}.pub"))).unwrap()
    };
    fs::write(cooperative.get_path("keys"), ["key-1", "key-2", "key-3"].map(create_key).concat()).unwrap();
    let mut executable = vec![0; 300_000];
    StdRng::seed_from_u64(1).fill_bytes(&mut executable);
    fs::write(cooperative.get_path("old"), &executable[..200_000]).unwrap();
    fs::write(cooperative.get_path("new"), executable).unwrap();
    cooperative.run_command("release create new --version 9.0.0 --base old --output delta.tar");
    cooperative.run_command("release sign delta.tar --executable new --base old --key key-1");
}

#[test]
fn phones_carry_a_release_from_the_office_through_one_charger_to_the_next() {
    let mut cooperative = Cooperative::create();
    create_delta(&cooperative);
    ["a", "b"].iter().for_each(|name| cooperative.start_charger(name));
    cooperative.assert_failure("office publish-release delta.tar --keys keys", "1 of the release keys have signed");
    cooperative.run_command("release sign delta.tar --executable new --base old --key key-3");
    assert!(cooperative.run_command("release verify delta.tar --keys keys --base old").contains("version = \"9.0.0\""));
    cooperative.run_command("office publish-release delta.tar --keys keys");
    cooperative.start_process("server", "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0");
    let (status, file) =
        (cooperative.run_json("office release-status"), fs::read(cooperative.get_path("delta.tar")).unwrap());
    assert_eq!(status["files"][0]["size_bytes"], file.len());
    assert_eq!(status["outdated_chargers"], serde_json::json!(["a", "b", "c", "d"]));

    cooperative.run_command("phone init office/roster -d second");
    for (name, options) in [("server", ""), ("a", ""), ("a", "-d second"), ("b", "-d second")] {
        cooperative.run_command(&cooperative.format_plug_in(name, options));
    }
    cooperative.kill_charger("b");
    let mut charger = ChargerConfig::read(&cooperative.get_path("b/charger.toml")).unwrap().inspect_charger().unwrap();
    assert!(charger.get_node_mut().read_release_file(&PieceTree::new(&file).get_root()) == Some(file));

    assert_eq!(cooperative.run_command("office withdraw-release"), "No release is published.\n");
    ["server", "a"].iter().for_each(|name| _ = cooperative.run_command(&cooperative.format_plug_in(name, "")));
    assert_eq!(fs::metadata(cooperative.get_path("a/data/release-0")).unwrap().len(), 0);
}

#[test]
fn key_holder_signs_only_what_they_have_a_copy_of() {
    let cooperative = Cooperative::create_empty();
    create_delta(&cooperative);
    let file = fs::read(cooperative.get_path("delta.tar")).unwrap();
    cooperative.run_command("release create new --version 9.0.0 --next-keys keys --output full.tar");
    fs::write(cooperative.get_path("arm"), [b"\x7fELF".as_slice(), &[0; 14], &[40, 0]].concat()).unwrap();
    for (arguments, expected_message) in [
        ("create new --version 9.0.0 --target aarch64 --base arm --output arm.tar", "--base is built for target=arm"),
        ("sign delta.tar --executable old --base old --key key-2", "delta.tar does not yield old"),
        ("sign delta.tar --executable new --base new --key key-2", "the base has SHA-256"),
        ("sign delta.tar --executable new --key key-2", "give --base"),
        ("sign delta.tar --executable new --base old --key missing", "ssh-keygen cannot sign with missing"),
        ("sign full.tar --executable new --key key-2", "--next-keys must match"),
        ("create new --version 9.0.0 --output delta.tar", "may hold signatures"),
        ("verify new --keys keys", "new is not a valid release file"),
        ("verify delta.tar --keys key-1.pub", "key-1.pub: expected 3 release keys, found 1"),
    ] {
        cooperative.assert_failure(&format!("release {arguments}"), expected_message);
    }
    assert!(fs::read(cooperative.get_path("delta.tar")).unwrap() == file);
    cooperative.run_command("release sign full.tar --executable new --next-keys keys --key key-2");
}
