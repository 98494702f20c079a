//! Runs documents. Each `sh` block goes, in order, to one shell that stops at the first failure,
//! and must print what its `#>` lines say, where `…` stands for anything.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

const MARK: &str = "\u{1e}";

fn run(document: &str) {
    run_in(Command::new("bash"), document);
}

/// Runs a document whose addresses are fixed in a network namespace of its own.
fn run_isolated(document: &str) {
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--net", "bash"]);
    run_in(shell, document);
}

/// Like [`run_isolated`], for a document that leaves it to the reader to have a loopback device.
fn run_with_loopback(document: &str) {
    let mut shell = Command::new("unshare");
    shell.args([
        "--map-root-user",
        "--net",
        "sh",
        "-c",
        "ip link set lo up && exec bash \"$@\"",
        "sh",
    ]);
    run_in(shell, document);
}

fn run_in(mut shell: Command, document: &str) {
    let program = Path::new(env!("CARGO_BIN_EXE_cordon"));
    let top = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    // Each document gets its own loopback address, so that they can all use the same ports.
    let [a, b, c] = rand::random::<[u8; 3]>().map(|byte| 1 + byte % 254);
    let text = fs::read_to_string(top.join(document)).unwrap();
    let text = text.replace("127.0.0.1", &format!("127.{a}.{b}.{c}"));
    let blocks: Vec<&str> =
        text.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap()).collect();

    let folder = tempfile::tempdir().unwrap();
    let (script, log) = (folder.path().join("script"), folder.path().join("log"));
    let body = blocks.join(&format!("printf '{MARK}'\n"));
    fs::write(&script, format!("exec >{} 2>&1\n{body}", log.display())).unwrap();
    let path = format!("{}:{}", program.parent().unwrap().display(), env!("PATH"));
    shell.args(["-e", "-o", "pipefail"]).arg(&script).current_dir(top).process_group(0);
    shell.env("PATH", path + ":/usr/sbin").env("TMPDIR", folder.path()).stdin(Stdio::null());
    let mut shell = shell.spawn().unwrap();
    let status = shell.wait().unwrap();
    let group = format!("kill -KILL -- -{}", shell.id());
    Command::new("bash").args(["-c", &group]).stderr(Stdio::null()).status().unwrap();

    let log = String::from_utf8_lossy(&fs::read(log).unwrap()).into_owned();
    println!("{log}");
    for (block, printed) in blocks.iter().zip(log.split(MARK)) {
        let mut rest = printed;
        for wanted in block.lines().filter_map(|line| line.strip_prefix("#> ")) {
            for piece in wanted.split('…') {
                let lacks =
                    || panic!("{document}:\n{block}\nprinted\n{printed}\nand not {wanted:?}");
                rest = rest.split_once(piece).unwrap_or_else(lacks).1;
            }
        }
    }
    assert!(status.success(), "{document} stopped in:\n{}", blocks[log.matches(MARK).count()]);
}

#[test]
fn the_quick_start_works_command_by_command() {
    run_with_loopback("docs/quickstart.md");
}

#[test]
fn the_operating_guide_works_command_by_command() {
    run("docs/operating.md");
}

#[test]
fn the_guide_to_servers_works_command_by_command() {
    run_with_loopback("docs/servers.md");
}

#[test]
fn the_samples_of_every_released_version_open_whole() {
    run_isolated("crates/tools/cordon/tests/transcripts/samples.md");
}

/// Runs a document on the samples of the version in `$SAMPLE`, with a network and mounts of its own.
fn run_on_samples(version: &str, document: &str) {
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--net", "--mount", "bash"]).env("SAMPLE", version);
    run_in(shell, &format!("crates/tools/cordon/tests/transcripts/{document}"));
}

#[test]
fn the_samples_of_native_builds_and_real_servers_open_whole() {
    run_on_samples("0.2.0", "native_samples.md");
}

#[test]
fn the_samples_of_the_third_release_open_whole() {
    run_on_samples("0.3.0", "native_samples.md");
}

#[test]
fn the_samples_of_a_restored_fleet_and_of_tls_open_whole() {
    run_on_samples("0.3.0", "restored_samples.md");
}

#[test]
fn the_samples_of_workers_logins_and_crashes_open_whole() {
    run_on_samples("0.4.0", "worker_samples.md");
}

#[test]
fn a_released_fleet_keeps_evidence_that_it_cannot_replay() {
    run_isolated("crates/tools/cordon/tests/transcripts/old_evidence.md");
}

#[test]
fn a_released_fleet_moves_a_service_to_the_native_engine() {
    run_isolated("crates/tools/cordon/tests/transcripts/to_native.md");
}

#[test]
fn a_released_fleet_moves_a_harness_to_a_real_server() {
    run_isolated("crates/tools/cordon/tests/transcripts/to_server.md");
}

#[test]
fn a_detection_that_a_harness_saved_is_signed_on_the_server_that_replaces_it() {
    run_isolated("crates/tools/cordon/tests/transcripts/saved_to_server.md");
}

#[test]
fn samples_of_unknown_formats_are_refused_by_name_and_left_alone() {
    run_isolated("crates/tools/cordon/tests/transcripts/unknown_formats.md");
}

#[test]
fn no_datagram_is_fragmented_and_another_wire_version_is_named() {
    run_isolated("crates/tools/cordon/tests/transcripts/wire.md");
}

#[test]
fn hosts_are_known_by_their_keys_behind_nat_and_at_new_addresses() {
    run_isolated("crates/tools/cordon/tests/transcripts/networks.md");
}

#[test]
fn the_page_on_backup_and_recovery() {
    run("docs/recovery.md");
}

#[test]
fn commands_need_two_of_three_keys() {
    run("crates/tools/cordon/tests/transcripts/two_keys.md");
}

#[test]
fn hosts_join_and_find_a_fleet_whose_founders_are_gone() {
    run("crates/tools/cordon/tests/transcripts/joining.md");
}

#[test]
fn an_old_fleet_prunes_its_log_and_hosts_start_from_checkpoints() {
    run("crates/tools/cordon/tests/transcripts/checkpoints.md");
}

#[test]
fn a_sensors_alert_protects_a_server_from_an_attack_of_two_messages() {
    run_with_loopback("crates/tools/cordon/tests/transcripts/two_messages.md");
}

#[test]
fn an_upgrade_never_reopens_a_bug_silently() {
    run("crates/tools/cordon/tests/transcripts/upgrade.md");
}

#[test]
fn a_request_over_budget_is_blocked_only_by_a_signature() {
    run("crates/tools/cordon/tests/transcripts/budget.md");
}

#[test]
fn a_fleet_can_be_seen_and_rescued() {
    run("crates/tools/cordon/tests/transcripts/rescue.md");
}

#[test]
fn a_host_guards_through_moves_and_bad_disks_and_says_when_it_cannot() {
    run("crates/tools/cordon/tests/transcripts/health.md");
}

#[test]
fn prometheus_events_and_a_webhook_see_an_outbreak() {
    run("crates/tools/cordon/tests/transcripts/monitoring.md");
}

#[test]
fn an_operator_sees_each_gap_in_protection_and_each_stopped_attack() {
    run_with_loopback("crates/tools/cordon/tests/transcripts/servers.md");
}

#[test]
fn a_source_package_is_rebuilt_and_a_stock_binary_is_a_gap() {
    run_with_loopback("crates/tools/cordon/tests/transcripts/stock.md");
}

#[test]
fn the_dashboard_answers_an_operators_questions() {
    run("crates/tools/cordon/tests/transcripts/dashboard.md");
}

#[test]
fn the_package_installs_by_hand_by_ansible_and_by_cloud_init() {
    run("crates/tools/cordon/tests/transcripts/package.md");
}

#[test]
fn a_server_in_one_container_outlasts_its_agent_in_another() {
    let mut shell = Command::new("unshare");
    shell.args(["--net", "bash"]);
    run_in(shell, "crates/tools/cordon/tests/transcripts/containers.md");
}

#[test]
fn an_agent_tells_systemd_that_it_has_started_and_is_alive() {
    run("crates/tools/cordon/tests/transcripts/systemd.md");
}

#[test]
fn a_name_that_two_services_share_revokes_neither() {
    run("crates/tools/cordon/tests/transcripts/same_name.md");
}

#[test]
fn old_keys_last_until_the_new_ones_are_in_the_log() {
    run("crates/tools/cordon/tests/transcripts/renewal.md");
}

mod known_bugs {
    #[test]
    #[should_panic(expected = "K32: {")]
    fn a_released_fleet_s_signatures_hold_before_its_service_is_upgraded() {
        super::run_isolated("crates/tools/cordon/tests/transcripts/before_to_native.md");
    }
}
