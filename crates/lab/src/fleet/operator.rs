//! The lab as the fleet's operator.

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

pub fn rotate(config: &Path) -> Result<()> {
    command("rotate", config)
}

pub fn audit(config: &Path) -> Result<()> {
    command("audit", config)
}

fn command(name: &str, config: &Path) -> Result<()> {
    let output =
        Command::new(std::env::current_exe()?).args([name, "--config"]).arg(config).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
