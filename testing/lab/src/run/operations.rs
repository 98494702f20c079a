//! What the operator does during a run. A failure is recorded, but breaks no promise by itself,
//! because the committee may have no quorum.

use std::process::Command;

use anyhow::{Result, ensure};
use tokio::sync::Mutex;

use super::machine::Machine;
use crate::fleet::operator;
use crate::history::Record;
use crate::inputs::copies;

/// Hosts reply to the address that the operator used last, so only one session may run at a time.
static TURN: Mutex<()> = Mutex::const_new(());

impl Machine {
    pub async fn rotate(&self) {
        let _turn = TURN.lock().await;
        if self.state.lock().finished {
            return;
        }
        let (config, asked) = (self.fleet.layout.operator(), self.now());
        let rotated = crate::blocking(|| operator::rotate(&config)).await;
        self.record_at(asked, Record::Rotation { error: rotated.err().map(|e| format!("{e:#}")) });
    }

    /// Runs `cordon upgrade` with a new version of one of the scenario's copies.
    pub async fn deploy(&self, step: usize, service: &str) {
        let _turn = TURN.lock().await;
        if self.state.lock().finished {
            return;
        }
        let (layout, asked) = (&self.fleet.layout, self.now());
        let upgrade = || -> Result<()> {
            let folder = copies::make(&self.scenario, &layout.shared(), service, 1 + step as u64)?;
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("upgrade").arg(&folder).arg("--config").arg(layout.operator());
            let output = self.servers.processes.run(&mut command)?;
            std::fs::remove_dir_all(folder)?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
            Ok(())
        };
        let error =
            crate::blocking(upgrade).await.err().map(|error| format!("{service}: {error:#}"));
        self.record_at(asked, Record::Deploy { took_us: self.now() - asked, error });
    }
}
