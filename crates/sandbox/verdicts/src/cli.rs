//! The `cordon service` subcommands: `new`, `build`, `replay`, `record` and `watch`.

use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use serde::Serialize;

use crate::{Config, Error, Fault, Program};

#[derive(clap::Subcommand)]
pub enum CliCommand {
    /// Start a service's folder, with a harness to fill in
    New { dir: PathBuf },
    /// Build the sandboxed copy of a service, into DIR/build/
    Build { dir: PathBuf },
    /// Replay requests, and print a line of JSON for each: its verdict, and what it tripped
    Replay {
        dir: PathBuf,
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Run a server's tests, and save a sample in DIR/benign/ for each fault that they trip
    Record {
        dir: PathBuf,
        /// The socket that the tests give to `cordon run`. No agent may be using it
        #[arg(long, value_name = "SOCKET")]
        api: PathBuf,
        // This is off because a jump that is not tolerated can be blocked. See journal/bugs/distant-variant.md.
        /// Look for no jumps between objects, which is several times as fast. Use it if the tests time out
        #[arg(long)]
        no_jumps: bool,
        /// The command that runs the tests, and its arguments
        #[arg(last = true, required = true)]
        tests: Vec<OsString>,
    },
    /// Run a master until it ends or is interrupted, and print the settings for each worker that it starts
    Watch {
        /// Save there what each worker's back ends tell it. Use it only with throwaway keys and passwords
        #[arg(long, value_name = "DIR")]
        save: Option<PathBuf>,
        /// The master and its arguments. Connect to it, if it starts a worker only then
        #[arg(last = true, required = true)]
        master: Vec<OsString>,
    },
}

#[derive(Serialize)]
struct Line<'a> {
    file: std::borrow::Cow<'a, str>,
    verdict: &'static str,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    faults: Vec<Fault>,
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
}

pub fn run(command: CliCommand) -> anyhow::Result<()> {
    match command {
        CliCommand::New { dir } => new(&dir),
        CliCommand::Build { dir } => {
            let built = crate::build_with_progress(&dir, &|stage| eprintln!("{stage}"))?;
            built.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
            Ok(writeln!(std::io::stdout(), "built {}: {}", built.name, built.path.display())?)
        }
        CliCommand::Replay { dir, files } => replay(&dir, &files),
        CliCommand::Record { dir, api, no_jumps, tests } => record(&dir, &api, !no_jumps, &tests),
        CliCommand::Watch { save, master } => {
            let mut command = std::process::Command::new(&master[0]);
            command.args(&master[1..]).stdout(std::io::stderr());
            let print = |settings| _ = writeln!(std::io::stdout(), "{settings}");
            let watched = cordon_replay::watch(&mut command, save.as_deref(), print);
            watched.with_context(|| format!("cannot run and trace {}", master[0].display()))
        }
    }
}

fn replay(dir: &Path, files: &[PathBuf]) -> anyhow::Result<()> {
    // The code cache is a fresh folder. A service's folder may have come from anywhere, so native
    // code is never loaded from it.
    let code = tempfile::tempdir().context("cannot make a temporary folder")?;
    let program = Program::load(&crate::build(dir)?.path, code.path())?;
    for file in files {
        let request = fs::read(file).map_err(Error::file(file))?;
        let (verdict, faults, note) = judge(&program, file, &request)?;
        let line = Line { file: file.to_string_lossy(), verdict, faults, note };
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&line)?)?;
    }
    Ok(())
}

/// Returns a request's verdict, its faults, and a note for a request that has no verdict of its own.
fn judge(
    program: &Program,
    file: &Path,
    request: &[u8],
) -> Result<(&'static str, Vec<Fault>, Option<String>), Error> {
    let unchecked = |note| Ok(("over_budget", Vec::new(), Some(note)));
    let outcome = match program.detect_file(file, request) {
        Err(error @ Error::TooLarge { .. }) => return unchecked(error.to_string()),
        outcome => outcome?,
    };
    let evidence = outcome.evidence(request);
    let evidence = evidence.as_deref().unwrap_or(request);
    if !outcome.bugs.is_empty() {
        Ok(("fault", program.explain(evidence)?, None))
    } else if outcome.is_unfinished() {
        unchecked(program.why_unfinished(evidence)?)
    } else {
        Ok(("clean", program.explain(evidence)?, None))
    }
}

fn record(dir: &Path, api: &Path, jumps: bool, tests: &[OsString]) -> anyhow::Result<()> {
    let (program, arguments) = tests.split_first().expect("the command is required");
    let run = || std::process::Command::new(program).args(arguments).status();
    let recorded = cordon_replay::record(dir, api, jumps, run)?;
    let status = recorded.result.with_context(|| format!("cannot run {}", program.display()))?;
    for (fault, sample) in &recorded.faults {
        match sample {
            Some(path) => writeln!(std::io::stdout(), "{}: {fault}", path.display())?,
            None => {
                eprintln!("warning: a fresh copy does not trip this, so it has no sample: {fault}")
            }
        }
    }
    ensure!(
        status.success(),
        "the tests failed ({status}), so check any sample before you keep it"
    );
    ensure!(
        recorded.servers > 0,
        "the tests started no server of this service; start it with `cordon run NAME --api {} -- PROGRAM`",
        api.display()
    );
    if recorded.faults.is_empty() {
        writeln!(std::io::stdout(), "the tests tripped no new fault")?;
    }
    Ok(())
}

fn new(dir: &Path) -> anyhow::Result<()> {
    let absolute = std::path::absolute(dir)?;
    let name = absolute.file_name().unwrap_or_default().to_string_lossy();
    Config::check_name(&name).map_err(|problem| anyhow!("{problem}: choose another folder"))?;
    let config = include_str!("../template/service.toml").replace("NAME", &name);
    let files = [
        ("service.toml", config.as_str()),
        ("harness.c", include_str!("../template/harness.c")),
        ("benign/hello", "hello\n"),
    ];
    for path in files.map(|(file, _)| dir.join(file)) {
        ensure!(!path.exists(), "{} already exists: choose another folder", path.display());
    }
    fs::create_dir_all(dir.join("benign")).map_err(Error::file(dir))?;
    for (file, text) in files {
        fs::write(dir.join(file), text).map_err(Error::file(dir))?;
    }
    let dir = dir.display();
    println!("Started {dir}. Fill in harness.c, put legitimate requests in benign/, then run:");
    println!("    cordon service build {dir}");
    Ok(())
}
