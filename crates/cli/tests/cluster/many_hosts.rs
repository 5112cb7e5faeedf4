use std::io::{BufRead, BufReader, Lines};
use std::net::TcpListener;
use std::process::{ChildStdout, Stdio};

use cowbridge_scenario::{FaultKind, GeneratorOptions};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::fixture::{Fixture, Process, has_exited, wait_until};

const HOST_COUNT: usize = 4;
const CHARGER_COUNT: u32 = 12;
const SETUP: &str = "--setup prepared/setup.bin";

struct Cluster {
    fixture: Fixture,
    host_list: String,
    timeouts: &'static str,
    /// Its port selects the hosts' loopback addresses, which no concurrent test can then select.
    _reservation: TcpListener,
}

struct Host {
    process: Process,
    status_lines: Lines<BufReader<ChildStdout>>,
}

impl Cluster {
    /// Any 8 chargers form a quorum, so the chargers of one host are dispensable.
    fn prepare(timeouts: &'static str) -> Self {
        let fixture = Fixture::with_scenario(&GeneratorOptions {
            charger_count: CHARGER_COUNT,
            valley_count: 3,
            driver_count: 24,
            day_count: 6,
            fault_kinds: vec![
                FaultKind::OldDisk { age_s: 0 },
                FaultKind::LosePhone,
                FaultKind::CloneWallet,
                FaultKind::DoubleVote,
            ],
            ..GeneratorOptions::default()
        });
        let ids = Vec::from_iter((0..CHARGER_COUNT).map(|index| format!("C{index:02}")));
        let quorum_set = json!({ "threshold": 8, "validators": ids, "innerQuorumSets": [] });
        let slices = Value::from_iter(ids.iter().map(|id| json!({ "publicKey": id, "quorumSet": quorum_set })));
        std::fs::write(fixture.get_path("slices.json"), slices.to_string()).unwrap();
        fixture.run_command("cluster prepare scenario --host-count 4 --slices slices.json --output-directory prepared");
        // The hosts have loopback addresses of their own, so the port stays free there between their restarts.
        let reservation = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = reservation.local_addr().unwrap().port();
        let [high, low] = port.to_be_bytes();
        let host_list =
            Vec::from_iter((1..=HOST_COUNT).map(|host| format!("127.{high}.{low}.{host}:{port}"))).join(",");
        Self { fixture, host_list, timeouts, _reservation: reservation }
    }

    fn start_host(&self, index: usize) -> Host {
        let Self { host_list, timeouts, .. } = self;
        let arguments = format!(
            "cluster host {SETUP} --hosts {host_list} --host-index {index} --data-directory host-{index} \
             --first-charger-port 7401 --workers 4 --json {timeouts}"
        );
        let mut child = self.fixture.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
        Host { status_lines: BufReader::new(child.stdout.take().unwrap()).lines(), process: Process(child) }
    }

    fn start_hosts(&self) -> Vec<Host> {
        (0..HOST_COUNT).map(|index| self.start_host(index)).collect()
    }

    /// Waits for the hosts, then merges and checks. Returns `cluster.json`.
    fn merge_run(&self, hosts: Vec<Host>) -> Value {
        wait_for_hosts(hosts);
        self.fixture
            .run_command(&format!("cluster merge scenario {SETUP} --data-directory host-0 --output-directory record"));
        self.fixture.read_json("record/cluster.json")
    }
}

fn wait_for_hosts(mut hosts: Vec<Host>) {
    for host in &mut hosts {
        wait_until("a host has exited", || host.process.0.try_wait().unwrap().is_some());
        let status = host.process.0.wait().unwrap();
        assert!(status.success(), "a host ended with {status}");
    }
}

impl Host {
    fn wait_for_status(&mut self, condition: impl Fn(&Value) -> bool) {
        let mut statuses =
            self.status_lines.by_ref().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        assert!(statuses.any(|line| condition(&line["status"])), "the host exited first");
    }

    fn wait_for_hour(&mut self, hour: i64) {
        self.wait_for_status(|status| status["trace_hour"].as_i64().is_none_or(|reached| reached >= hour));
    }

    /// Returns once its chargers have died too, and released their disks and ports.
    fn kill_host(&mut self) {
        let children = self.process.list_children();
        self.process.0.kill().unwrap();
        self.process.0.wait().unwrap();
        wait_until("its chargers have exited", || children.iter().all(|&id| has_exited(id)));
    }
}

#[test]
fn four_hosts_give_the_record_of_the_simulator() {
    let cluster = Cluster::prepare("--max-overlap 0");
    let summary = cluster.merge_run(cluster.start_hosts());
    assert_eq!((&summary["host_count"], &summary["lost_hosts"]), (&json!(HOST_COUNT), &json!([])));
    cluster.fixture.run_command("sim scenario --slices slices.json --output-directory sim");
    cluster.fixture.assert_same_record("sim", "record");
    assert!(
        cluster.fixture.read_json("record/metrics.json")["counters"]["cluster.cross_host_contacts"].as_u64() > Some(0)
    );
}

#[test]
fn survives_restarts_and_a_pause() {
    let cluster = Cluster::prepare("--peer-timeout 1 --contact-timeout 3");
    let mut hosts = cluster.start_hosts();
    let restarts = [(2, 10), (0, 17), (1, 34), (0, 41)];
    for (index, hour) in restarts {
        hosts[index].wait_for_hour(hour);
        hosts[index].kill_host();
        hosts[index] = cluster.start_host(index);
    }
    // While the office is paused, top-ups have to wait for it.
    hosts[0].wait_for_hour(60);
    hosts[3].wait_for_hour(60);
    hosts[0].process.send_signal(Signal::SIGSTOP);
    hosts[3].wait_for_status(|status| status["unreachable_hosts"].as_array().unwrap().contains(&json!(0)));
    hosts[0].process.send_signal(Signal::SIGCONT);
    let summary = cluster.merge_run(hosts);
    assert_eq!((&summary["restart_count"], &summary["lost_hosts"]), (&json!(restarts.len()), &json!([])));
    let topup_count = cluster.fixture.read_file("scenario/topups.csv").lines().count() - 1;
    assert_eq!(cluster.fixture.read_file("record/grants.csv").matches(",topup").count(), topup_count);
}

#[test]
fn accounts_for_a_destroyed_host() {
    let cluster = Cluster::prepare("--peer-timeout 1 --contact-timeout 3 --host-loss-timeout 10 --join-timeout 15");
    let mut hosts = cluster.start_hosts();
    let mut destroyed = hosts.pop().unwrap();
    destroyed.wait_for_hour(84);
    destroyed.kill_host();
    std::fs::remove_dir_all(cluster.fixture.get_path("host-3")).unwrap();
    let summary = cluster.merge_run(hosts);
    let [lost] = summary["lost_hosts"].as_array().unwrap().as_slice() else { panic!("{summary}") };
    assert_eq!(lost["host"], 3);
    let faults = cluster.fixture.read_file("record/amended-scenario/faults.csv");
    for (kind, ids) in [("destroy", &lost["charger_ids"]), ("lose_phone", &lost["driver_ids"])] {
        let mut rows = ids.as_array().unwrap().iter().map(|id| format!(",{kind},{},,", id.as_str().unwrap()));
        assert!(rows.len() > 0 && rows.all(|row| faults.contains(&row)), "{ids} are not all in:\n{faults}");
    }
    let is_lost_phone = |row: &&String| lost["driver_ids"].as_array().unwrap().contains(&json!(row.split(',').nth(1)));
    assert!(cluster.fixture.read_plug_ins("record").iter().filter(is_lost_phone).any(|row| row.contains(",receipt,")));
    cluster.fixture.run_command("check record/amended-scenario record");
    cluster.fixture.run_failing_command("check scenario record");
}

#[test]
fn rejects_inconsistent_arguments_and_data() {
    let cluster = Cluster::prepare("");
    let assert_error = |arguments: &str, expected: &str| {
        let stderr = cluster.fixture.run_failing_command(arguments);
        assert!(stderr.contains(expected), "{expected:?} is not in: {stderr}");
    };
    let host = format!("--hosts {} --data-directory host-0 --host-index", cluster.host_list);
    assert_error(&format!("cluster host {SETUP} {host} 4"), "--host-index 4 is out of range");
    assert_error(&format!("cluster host --setup slices.json {host} 0"), "slices.json is not a setup file");
    let mut first_host = cluster.start_host(0);
    first_host.wait_for_status(|_| true);
    first_host.kill_host();
    assert_error(
        &format!("cluster merge scenario {SETUP} --data-directory host-0 --output-directory record"),
        "has not finished",
    );
    let first_address = cluster.host_list.split(',').next().unwrap();
    assert_error(
        &format!("cluster host {SETUP} --hosts {first_address} --data-directory host-0 --host-index 0"),
        "was prepared for 4 hosts, not 1",
    );
    cluster.fixture.run_command("cluster prepare scenario --seed 2 --output-directory prepared");
    assert_error(&format!("cluster host {SETUP} {host} 0"), "holds the data of another replay");
    assert_error("cluster stop --data-directory prepared", "prepared is not the data directory of the first host");
    let contacts = cluster.fixture.read_file("scenario/contacts.csv");
    std::fs::write(cluster.fixture.get_path("scenario/contacts.csv"), contacts.trim_end().rsplit_once('\n').unwrap().0)
        .unwrap();
    assert_error(
        &format!("cluster merge scenario {SETUP} --data-directory host-0 --output-directory record"),
        "was not prepared for the scenario",
    );
}

#[test]
fn stopped_replay_gives_the_figures_of_what_was_played() {
    let cluster = Cluster::prepare("--max-overlap 0");
    // The other hosts have yet to start, so the replay ends at its first horizon.
    let mut first_host = cluster.start_host(0);
    first_host.wait_for_status(|_| true);
    cluster.fixture.run_command("cluster stop --data-directory host-0");
    let hosts = Vec::from_iter([first_host].into_iter().chain((1..HOST_COUNT).map(|index| cluster.start_host(index))));
    wait_for_hosts(hosts);
    std::fs::rename(cluster.fixture.get_path("scenario"), cluster.fixture.get_path("moved")).unwrap();
    let stderr = (cluster.fixture)
        .run_failing_command(&format!("cluster merge {SETUP} --data-directory host-0 --output-directory record"));
    assert!(stderr.contains("stopped in trace hour"), "{stderr}");
    cluster.fixture.run_command("sim moved --slices slices.json --output-directory sim");
    let [expected, played] = ["sim", "record"].map(|directory| cluster.fixture.read_plug_ins(directory));
    assert!(played.len() > 1 && played.len() < expected.len() && expected.starts_with(&played), "{played:?}");
    let report = cluster.fixture.read_json("record/report.json");
    assert!(report["time_to_finality"]["session_count"].as_u64() > Some(0));
    assert!(report["charger_costs"]["peak_memory_mb"]["p50"].as_f64() > Some(1.0));
    let checks = report["verdicts"]["checks"].as_array().unwrap();
    assert_eq!(checks.iter().find(|check| check["name"] == "record_complete").unwrap()["status"], "passed");
}
