//! The `cordon` program. It only parses the command line, and calls the crate that does each
//! subcommand's work.
//!
//! `agent` runs a host (`cordon-agent`), and `service` builds a service's sandboxed copy
//! (`cordon-sandbox`). `watch` is in `cordon-client`, and `lab` is in
//! `cordon-lab`, which production builds leave out. `override` and `wrap` are here, and the other subcommands
//! that act on a fleet are in `cordon-operator`.

mod local_override;
mod secrets;
mod wrap;

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use clap::{CommandFactory, Parser};
use cordon_compiler::Language;
use cordon_operator::Unknown;

/// One detected exploit protects a whole fleet.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: CliCommand,
}

#[derive(clap::Subcommand)]
enum CliCommand {
    /// Run one host
    Agent(Agent),
    /// Become a server that was built with `cordon cc`, protected by this host's agent
    Run(cordon_sidecar::Run),
    /// Link a server to its agent. `run` starts this
    #[command(hide = true)]
    Sidecar(cordon_sidecar::Sidecar),
    /// Tell the agent of a server that cannot be protected. `run` starts this
    #[command(hide = true)]
    Unprotected(cordon_sidecar::Unprotected),
    /// Compile and link C as clang does, with checks that stay dormant until a signature arms them
    Cc(Compile),
    /// The same for C++
    #[command(name = "c++")]
    Cxx(Compile),
    /// Run a build, such as `dpkg-buildpackage`, with `cordon cc` in place of gcc
    Wrap(wrap::Wrap),
    /// Create, build and try out a service to protect
    #[command(subcommand)]
    Service(cordon_sandbox::cli::CliCommand),
    #[command(flatten)]
    Operator(cordon_operator::CliCommand),
    /// Make this host's guard allow something that it would block, with no quorum. Prints the
    /// override that is in force
    Override(local_override::Override),
    /// Submit a fuzzer's crashes or Suricata's payloads to the agent as detections
    Watch(cordon_client::Watch),
    #[command(name = "proxy", alias = "auth", hide = true, disable_help_flag = true)]
    Removed {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
    /// List the formats that this version stores and speaks, with their numbers
    Formats,
    /// Print a shell's completions
    Completions { shell: clap_complete::Shell },
    /// Write the manual's pages into a folder
    #[command(hide = true)]
    Manual { dir: PathBuf },
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(cordon_lab::CliCommand),
}

#[derive(clap::Args)]
struct Compile {
    /// Clang's own arguments
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

#[derive(clap::Args)]
struct Agent {
    /// The host's TOML file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Take delays, faults and lies from the lab in this folder
    #[cfg(feature = "lab")]
    #[arg(long, value_name = "DIR")]
    lab: Option<PathBuf>,
}

impl Agent {
    fn run(self) -> Result<()> {
        let config = cordon_agent::Config::load(&self.config)?;
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.lab {
            return cordon_agent::run(&config, cordon_lab::hooks(&config, dir)?);
        }
        cordon_agent::keep_program_in_memory(std::env::var_os("CORDON_LAB_HOST").is_none());
        cordon_agent::run(&config, cordon_agent::Hooks::default())
    }
}

fn main() -> ExitCode {
    // Errors are printed here, because one that is returned from `main` could come with a
    // backtrace, and would not have its secrets hidden.
    let (message, code) = match Cli::try_parse().map(|cli| run(cli.command)) {
        Ok(Ok(())) => return ExitCode::SUCCESS,
        Ok(Err(error)) => {
            let code = if error.is::<Unknown>() { Unknown::EXIT_STATUS } else { 1 };
            (format!("error: {error:#}\n"), ExitCode::from(code))
        }
        Err(usage) if usage.use_stderr() => (usage.to_string(), ExitCode::from(2)),
        Err(help) => help.exit(),
    };
    let arguments = std::env::args_os().map(|argument| argument.to_string_lossy().into_owned());
    // `eprint!` would panic if the reader has gone.
    std::io::stderr().write_all(secrets::hide(&message, arguments).as_bytes()).ok();
    code
}

fn run(command: CliCommand) -> Result<()> {
    match command {
        CliCommand::Agent(agent) => agent.run(),
        CliCommand::Run(server) => match server.run()? {},
        CliCommand::Sidecar(sidecar) => sidecar.run(),
        CliCommand::Unprotected(server) => server.run(),
        CliCommand::Wrap(build) => build.run(),
        CliCommand::Cc(compile) => {
            Err(cordon_compiler::exec(Language::C, &compile.arguments).into())
        }
        CliCommand::Cxx(compile) => {
            Err(cordon_compiler::exec(Language::Cxx, &compile.arguments).into())
        }
        CliCommand::Operator(command) => cordon_operator::run(command),
        CliCommand::Override(command) => command.run(),
        CliCommand::Watch(watch) => {
            cordon_agent::start_logging();
            cordon_client::watch(watch)
        }
        CliCommand::Removed { .. } => {
            bail!("`proxy` and `auth` are removed; see \"Upgrading from 0.1.0\" in CHANGELOG.md")
        }
        CliCommand::Formats => Ok(std::io::stdout().write_all(&cordon_operator::list_formats())?),
        CliCommand::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "cordon", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
        CliCommand::Manual { dir } => clap_mangen::generate_to(Cli::command(), &dir)
            .with_context(|| format!("cannot write in {}; make that folder", dir.display())),
        CliCommand::Service(command) => cordon_sandbox::cli::run(command),
        #[cfg(feature = "lab")]
        CliCommand::Lab(command) => std::process::exit(command.run()),
    }
}
