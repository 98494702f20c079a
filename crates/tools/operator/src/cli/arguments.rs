//! The operator's subcommands and their options. The doc comments here are the `--help` text.

use std::net::SocketAddr;
use std::path::PathBuf;

use crate::commands::approvers::Approvers;
use crate::commands::hosts::HostChanges;
use crate::commands::import::Import;
use crate::commands::operators::NamedOperator;
use crate::commands::outcome::Expired;
use crate::commands::report::Consent;
use crate::commands::tokens::TokenOptions;
use crate::founding::init;
use crate::founding::inventory::NewHost;
use crate::join;

#[derive(clap::Args)]
pub struct FleetOptions {
    /// The operator's TOML file
    #[arg(long, value_name = "FILE", default_value = "operator.toml")]
    pub(crate) config: PathBuf,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(clap::Args)]
pub struct WithFleetOptions<T: clap::Args> {
    #[command(flatten)]
    pub(crate) args: T,
    #[command(flatten)]
    pub(crate) options: FleetOptions,
}

#[derive(clap::Subcommand)]
pub enum CliCommand {
    /// Found a fleet: write tokens, and wait for the first hosts to join with them
    Init(init::Options),
    /// Make this machine a host of a fleet. Running this again is safe
    Join(join::Options),
    /// Make an operator's or a host's keys, and print their card: the public keys, for an inventory
    #[command(subcommand)]
    Keygen(Keygen),
    /// Found a fleet from an inventory of cards, with no network
    #[command(subcommand)]
    Roster(Roster),
    #[command(flatten)]
    Read(ReadSubcommand),
    #[command(flatten)]
    Write(WriteSubcommand),
}

#[derive(clap::Subcommand)]
pub enum Keygen {
    /// Make an operator's key. If the file exists, only print its card
    Operator { file: PathBuf },
    /// Make a host's keys. Run this on that host, as the agent's user
    Host {
        dir: PathBuf,
        /// Add a new identity to DIR, for `cordon host update`. The old one lasts until then
        #[arg(long)]
        renew: bool,
    },
}

#[derive(clap::Subcommand)]
pub enum Roster {
    /// Sign a roster from an inventory, and write the files that hosts and operators need
    Create {
        inventory: PathBuf,
        /// Your operator's key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The folder to write the files in
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Add your seal to a roster that needs several
    Sign {
        roster: PathBuf,
        /// Your operator's key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
}

#[derive(clap::Subcommand)]
pub enum ReadSubcommand {
    /// Say whether the fleet is healthy, and which hosts are not protected. Without --json, an
    /// unhealthy fleet gives exit status 1
    Status {
        /// First wait, for up to a minute, until every host is current and the log has this many
        /// entries
        #[arg(long, value_name = "ENTRIES", num_args = 0..=1, default_missing_value = "0")]
        wait: Option<u64>,
        /// Call the fleet healthy with up to this many hosts unprotected
        #[arg(long, value_name = "HOSTS", default_value_t = 0, conflicts_with = "wait")]
        tolerate: usize,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// List the log's entries
    Log {
        /// The first entry to list
        #[arg(long, value_name = "INDEX", default_value_t = 1)]
        from: u64,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Follow the fleet's detections, confirmations, stopped attacks and commands, a line for each
    Events {
        /// Also report what the log holds from this entry on
        #[arg(long, value_name = "INDEX")]
        from: Option<u64>,
        /// How long to wait before asking every host again
        #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
        every: std::time::Duration,
        /// Also post events to this Slack-compatible webhook. Prefer the environment variable,
        /// which `ps` does not show
        #[arg(long, value_name = "URL", env = "CORDON_WEBHOOK", hide_env_values = true)]
        webhook: Option<String>,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Say why an entry is in the log, or why a request is blocked
    Explain {
        /// An entry's number or a bug, as `cordon log` shows them, an attack's id from `cordon events`,
        /// or the service that REQUEST is for
        #[arg(value_name = "INDEX|BUG|ID|SERVICE")]
        subject: String,
        /// A file that holds the whole request, byte for byte as the service would receive it
        request: Option<PathBuf>,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Verify the whole log, and replay its evidence
    Audit {
        /// Audit this export, with no fleet and no key
        #[arg(long, value_name = "FILE", conflicts_with = "export")]
        offline: Option<PathBuf>,
        /// Also write the log and its evidence here. The file holds captured inputs
        #[arg(long, value_name = "FILE")]
        export: Option<PathBuf>,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Wait for the outcome of a command that exited with status 3. Exits with 0 if it took effect,
    /// with 1 if it never will, and with 3 if that is still unknown
    Outcome {
        /// The id in that command's error
        id: Expired,
        /// How long to wait
        #[arg(long, value_name = "TIME", default_value = "10m", value_parser = humantime::parse_duration)]
        timeout: std::time::Duration,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Get a harmless bug confirmed and enforced on every host, and time it
    Drill(FleetOptions),
    /// Serve a live, read-only web page about the fleet
    Dashboard {
        /// Anyone who can reach this address can see the page
        #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
        listen: SocketAddr,
        /// The operator's TOML file
        #[arg(long, value_name = "FILE", default_value = "operator.toml")]
        config: PathBuf,
    },
}

#[derive(clap::Subcommand)]
pub enum WriteSubcommand {
    /// Lift a signature on every host, and bar it from being confirmed again
    Revoke(WithFleetOptions<Index>),
    /// Let a revoked signature be confirmed again
    Allow(WithFleetOptions<Index>),
    /// Have hosts count what a service's signatures would block, and allow it
    Observe {
        #[command(flatten)]
        what: crate::commands::observe::Observe,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Enrol a service, or a new build of one, which keeps its signatures
    #[command(visible_alias = "upgrade", alias = "enroll")]
    Enrol {
        /// The service's folder
        dir: PathBuf,
        #[command(flatten)]
        consent: Consent,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Stop guarding a service, or only those of its builds that no server runs any longer
    Retire {
        service: String,
        /// Retire only this build, as `cordon status` numbers it. Its signatures stay in force. May be repeated
        #[arg(long, value_name = "BUILD")]
        build: Vec<u32>,
        /// Retire only the builds other than the newest
        #[arg(long, conflicts_with = "build")]
        older: bool,
        /// Retire even what servers still run
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Take from an export whatever this fleet has not decided, and list what it has decided otherwise
    Import {
        #[command(flatten)]
        what: Import,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Draw a new committee now
    Rotate {
        /// Instead, let the members mend their seats after each outage, in a fleet that was founded before 0.3.0
        #[arg(long)]
        allow_redraws: bool,
        #[command(flatten)]
        given: WithFleetOptions<Approvers>,
    },
    /// Make, list and withdraw the tokens with which hosts join
    #[command(subcommand)]
    Token(Token),
    /// List, add, replace and remove operators' keys
    #[command(subcommand)]
    Operator(Operator),
    /// List, add, change and remove hosts
    #[command(subcommand)]
    Host(Host),
    /// Add your seal to another operator's command
    Approve {
        file: PathBuf,
        /// Only show the command, and do not seal it
        #[arg(long)]
        show: bool,
        #[command(flatten)]
        consent: Consent,
        #[command(flatten)]
        options: FleetOptions,
    },
}

#[derive(clap::Args)]
pub struct Index {
    /// The signature's entry in the log, or its bug as `cordon status` or `cordon log` shows it
    #[arg(value_name = "INDEX|BUG")]
    pub(crate) index: String,
}

#[derive(clap::Subcommand)]
pub enum Host {
    /// List every host
    List(FleetOptions),
    /// Enrol a host by its card, without a token. Put the id that is printed in its agent.toml
    Join(WithFleetOptions<NewHost>),
    /// Give a host new keys, another address or another eligibility. The rest stays as it is
    Update {
        /// The host's name or id
        #[arg(value_name = "HOST")]
        id: String,
        /// Change a member's address or keys even if the others have no quorum without it
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        host: WithFleetOptions<HostChanges>,
    },
    /// Remove hosts for good. A member votes until its seat is filled
    Leave {
        /// The hosts' names or ids
        #[arg(value_name = "HOST", required = true)]
        hosts: Vec<String>,
        /// Shut a member out at once, as after a break-in. Its empty seat counts as a faulty member's
        #[arg(long)]
        now: bool,
        /// Do not wait for 2f+1 members to say that they vote, and hold the log and its evidence
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        options: FleetOptions,
    },
}

#[derive(clap::Subcommand)]
pub enum Token {
    /// Print a new token, once the fleet accepts it
    Create(WithFleetOptions<TokenOptions>),
    /// List the tokens that can still be used
    List(FleetOptions),
    /// End a token now. Hosts that have joined with it stay
    Withdraw {
        /// The token's id from `cordon token list`, or the token itself
        token: String,
        #[command(flatten)]
        options: FleetOptions,
    },
}

#[derive(clap::Subcommand)]
pub enum Operator {
    /// List the operators, and how many must seal a command
    List(FleetOptions),
    /// Add an operator
    Add {
        /// Add a viewer, who can see all that an operator can, captured inputs included, but cannot
        /// give commands
        #[arg(long)]
        viewer: bool,
        #[command(flatten)]
        operator: WithFleetOptions<NamedOperator>,
    },
    /// Give an operator a new key. The old one stops working at once
    Replace(WithFleetOptions<NamedOperator>),
    /// Remove an operator
    Remove {
        name: String,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Set how many operators must seal each command
    Threshold {
        needed: u8,
        #[command(flatten)]
        options: FleetOptions,
    },
}
