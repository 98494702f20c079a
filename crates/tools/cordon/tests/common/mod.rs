//! Helpers that run the command line, and check the results of a scenario.
#![allow(dead_code, reason = "each test file uses its own share")]

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use serde_json::Value;
use tempfile::TempDir;

pub fn cordon(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cordon"));
    command.current_dir(dir).args(arguments.split_whitespace());
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

pub fn scenario_on(fleet: &str, seconds: u32, events: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let text = format!("{fleet}duration = \"{seconds}s\"\nevent = [{events}]");
    fs::write(dir.path().join("s.toml"), text).unwrap();
    dir
}

pub fn json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Runs a scenario, and checks every promise except those about time.
pub fn play_on(fleet: &str, seconds: u32, events: &str) -> Value {
    let dir = scenario_on(fleet, seconds, events);
    let output = cordon(dir.path(), "lab run s.toml --out out --keep").output().unwrap();
    assert_eq!(hosts_in(dir.path()), 0);
    safe_and_live(&dir.path().join("out"), &output)
}

/// What the agents of a run logged, if it kept their folders.
fn agents_logs(out: &Path) -> String {
    let homes = fs::read_dir(out.join("fleet/hosts")).into_iter().flatten().flatten();
    let log = |home: PathBuf| {
        Some(format!("{}:\n{}", home.display(), fs::read_to_string(home.join("agent.log")).ok()?))
    };
    homes.filter_map(|home| log(home.path())).collect()
}

pub fn safe_and_live(out: &Path, output: &Output) -> Value {
    let said = [&output.stderr, &output.stdout].map(|text| String::from_utf8_lossy(text)).concat();
    let said = said + &agents_logs(out);
    assert!(matches!(output.status.code(), Some(0 | 1)), "{said}");
    let result = json(&out.join("result.json"));
    for (promise, held) in result["promises"].as_object().unwrap() {
        let timed = ["deadline", "log_deadline", "catch_up"].contains(&promise.as_str());
        assert!(held == true || timed, "{said}");
    }
    assert_eq!(result["catch_up_ms"]["never"], 0, "{said}");
    for outbreak in result["outbreaks"].as_array().unwrap() {
        assert!(outbreak["confirm_ms"].is_number(), "{outbreak}\n{said}");
        assert!(outbreak["ordered_ms"].is_number(), "{outbreak}\n{said}");
        assert_eq!(outbreak["installed"], outbreak["healthy"], "{outbreak}\n{said}");
    }
    assert!(fs::read_to_string(out.join("report.html")).unwrap().contains("The promises"));
    result
}

/// How many agents are running from files under `dir`.
pub fn hosts_in(dir: &Path) -> usize {
    let wanted = format!("\0agent\0--config\0{}/", dir.canonicalize().unwrap().display());
    let commands = fs::read_dir("/proc").unwrap().flatten().map(|p| p.path().join("cmdline"));
    commands
        .filter(|file| fs::read_to_string(file).is_ok_and(|text| text.contains(&wanted)))
        .count()
}

/// A fleet from `lab up`, in the folder `fleet` of its own directory. It ends when it is dropped.
pub struct LabFleet(TempDir);

impl LabFleet {
    pub fn up(dir: TempDir, options: &str) -> Self {
        let lab_fleet = Self(dir);
        let up = lab_fleet.run(&format!("lab up --dir fleet --committee 4 {options}"));
        assert!(up.status.success(), "{up:?}");
        lab_fleet
    }

    pub fn dir(&self) -> &Path {
        self.0.path()
    }

    pub fn run(&self, arguments: &str) -> Output {
        cordon(self.dir(), arguments).output().unwrap()
    }

    /// What `fleet.json` says of a host.
    pub fn host(&self, id: usize) -> Value {
        json(&self.dir().join("fleet/fleet.json"))["hosts"][id].take()
    }

    pub fn api(&self, id: usize) -> PathBuf {
        self.host(id)["api"].as_str().unwrap().into()
    }

    /// The command that starts a host again.
    pub fn command(&self, id: usize) -> Command {
        let host = self.host(id);
        let mut argv = host["command"].as_array().unwrap().iter().flat_map(Value::as_str);
        let mut command = Command::new(argv.next().unwrap());
        command.args(argv);
        command
    }
}

impl Drop for LabFleet {
    fn drop(&mut self) {
        self.run("lab down --dir fleet");
    }
}

pub fn signal(name: &str, pid: impl ToString) {
    let script = format!("kill -{name} {}", pid.to_string());
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
}
