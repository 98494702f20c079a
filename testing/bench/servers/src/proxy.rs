//! `cordon proxy`, with a lab fleet that has confirmed the bugs of the server's harness.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;

use crate::server::Process;
use crate::signatures::files_in;
use crate::traffic::Service;

pub const PORT: u16 = 7070;

struct Fleet {
    cordon: PathBuf,
    scratch: TempDir,
}

impl Fleet {
    fn lab(&self, action: &str) -> Command {
        let mut command = Command::new(&self.cordon);
        command.args(["lab", action, "--dir"]).arg(self.scratch.path().join("fleet"));
        command.stdout(Stdio::null());
        command
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.lab("down").status().ok();
    }
}

pub struct Proxy {
    process: Process,
    agent: u32,
    _fleet: Fleet,
}

fn post(api: &str, path: &str, body: &Path) -> Result<Value> {
    let mut curl = Command::new("curl");
    curl.args(["-s", "--unix-socket", api, &format!("http://cordon/v1/services/{path}")]);
    let reply = curl.args(["--data-binary", "@-"]).stdin(fs::File::open(body)?).output()?;
    Ok(serde_json::from_slice(&reply.stdout)?)
}

impl Proxy {
    pub fn start(cordon: &Path, folder: &Path, service: Service, upstream: u16) -> Result<Self> {
        let fleet = Fleet { cordon: cordon.into(), scratch: tempfile::tempdir()? };
        let mut up = fleet.lab("up");
        up.args(["--hosts=8", "--committee=4", "--service"]).arg(folder.join("service"));
        ensure!(up.status()?.success(), "the fleet did not start");
        let described = fs::read(fleet.scratch.path().join("fleet/fleet.json"))?;
        let host = &serde_json::from_slice::<Value>(&described)?["hosts"][0];
        let (api, agent) = host["api"].as_str().zip(host["pid"].as_u64()).context("no host")?;

        let (name, mut blocks) = (service.name(), false);
        for bug in files_in(&folder.join("attacks"))? {
            post(api, &format!("{name}/detections"), &bug.join("0"))?;
            blocks |= post(api, &format!("{name}/check"), &bug.join("0"))?["verdict"] == "block";
        }
        ensure!(blocks, "the fleet confirmed no bug");

        let mut proxy = Command::new(cordon);
        proxy.args([
            "proxy",
            name,
            "--fail=open",
            "--api",
            api,
            "--request",
            service.request_kind(),
        ]);
        proxy.arg(format!("--listen=127.0.0.1:{PORT}"));
        proxy.arg(format!("--upstream=127.0.0.1:{upstream}"));
        let mut process = Process(proxy.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        process.wait_for(|| TcpStream::connect(("127.0.0.1", PORT)))?;
        Ok(Self { process, agent: agent as u32, _fleet: fleet })
    }

    pub fn pids(&self) -> [u32; 2] {
        [self.process.0.id(), self.agent]
    }
}
