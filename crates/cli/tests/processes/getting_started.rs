//! Runs the commands of `docs/guides/getting-started.md`.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use tempfile::TempDir;

use crate::cooperative::{BINARY, TIMEOUT};

#[test]
fn documented_commands_make_a_payment_final() {
    let page =
        fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guides/getting-started.md")).unwrap();
    let script: String = page.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0).collect();
    // The reserved port selects a loopback address that no concurrent test uses, so the documented ports are free.
    let reservation = TcpListener::bind("127.0.0.1:0").unwrap();
    let [high, low] = reservation.local_addr().unwrap().port().to_be_bytes();
    let script = script.replace("127.0.0.1", &format!("127.{high}.{low}.1"));
    let directory = TempDir::new().unwrap();
    let output = Command::new("timeout")
        .args([&TIMEOUT.as_secs().to_string(), "bash", "-euc"])
        .arg(format!("trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n{script}"))
        .env("PATH", format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap()))
        .current_dir(&directory)
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let mut remaining = &*stdout;
    for expected in [
        "Liars tolerated: 1 against splitting, 1 against blocking",
        "Driver 0 has 200 kWh available",
        "pending   20 kWh at bridge",
        "Waiting:    for mill",
        "final     20 kWh at bridge",
        "Driver 0 has 180 kWh available",
        ",payment,0,20000,",
    ] {
        remaining = remaining.split_once(expected).unwrap_or_else(|| panic!("{expected:?} is missing in {stdout}")).1;
    }
}
