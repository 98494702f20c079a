//! The operator's subcommands.

use std::fmt::{self, Display};
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cordon_ledger::{Fleet, HostId, LogIndex, Order};
use serde::Serialize;

use crate::audit::{Export, audit_export};
use crate::file::{self, Format};
use crate::founding::{self, Listed};
use crate::orders::Proposal;
use crate::{Session, dashboard};

#[derive(clap::Args)]
pub struct FleetOptions {
    /// The operator's TOML file
    #[arg(long, value_name = "FILE", default_value = "operator.toml")]
    config: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct With<T: clap::Args> {
    #[command(flatten)]
    args: T,
    #[command(flatten)]
    fleet: FleetOptions,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an operator's or a host's keys, and print the card that the inventory needs
    #[command(subcommand)]
    Keygen(Keygen),
    /// Found a fleet
    #[command(subcommand)]
    Roster(Roster),
    #[command(flatten)]
    See(See),
    #[command(flatten)]
    Act(Act),
}

#[derive(clap::Subcommand)]
pub enum Keygen {
    /// An operator's key. If the file exists, only its card is printed
    Operator { file: PathBuf },
    /// A host's keys. Run it on that host, as the agent's user
    Host {
        dir: PathBuf,
        /// Replace the identity in DIR, for `cordon host update`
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
        /// The folder to write them in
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
pub enum See {
    /// Show who is current, who lags, and whether the committee can confirm
    Status {
        /// First wait, for up to a minute, until every host is current, with this many entries
        #[arg(long, value_name = "ENTRIES", num_args = 0..=1, default_missing_value = "0")]
        wait: Option<u64>,
        #[command(flatten)]
        fleet: FleetOptions,
    },
    /// List the log's entries
    Log {
        /// The first entry to list
        #[arg(long, value_name = "INDEX", default_value_t = 1)]
        from: u64,
        #[command(flatten)]
        fleet: FleetOptions,
    },
    /// Say why an entry is in the log, or why a request is blocked
    Explain {
        #[arg(value_name = "INDEX|SERVICE")]
        subject: String,
        /// A file that holds the request
        request: Option<PathBuf>,
        #[command(flatten)]
        fleet: FleetOptions,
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
        fleet: FleetOptions,
    },
    /// Send a harmless bug down the whole path, and time it
    Drill(FleetOptions),
    /// Serve a live, read-only page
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
pub enum Act {
    /// Lift a signature on every host, and bar it from being certified again
    Revoke(With<Index>),
    /// Let a revoked signature be certified again
    Allow(With<Index>),
    /// Have every guard of a service count what it would block, and allow it
    Observe {
        service: String,
        #[arg(value_parser = ["on", "off"])]
        switch: String,
        #[command(flatten)]
        fleet: FleetOptions,
    },
    /// Enrol a service, or upgrade it and carry its signatures over
    #[command(visible_alias = "upgrade", alias = "enroll")]
    Enrol {
        /// The service's folder
        dir: PathBuf,
        /// Upgrade even if it cannot be told whether a known bug is fixed
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        fleet: FleetOptions,
    },
    /// Stop guarding a service
    Retire {
        service: String,
        #[command(flatten)]
        fleet: FleetOptions,
    },
    /// Get the signatures of another fleet's export certified on this one
    Import {
        export: PathBuf,
        #[command(flatten)]
        fleet: FleetOptions,
    },
    /// Draw a new committee now
    Rotate(FleetOptions),
    /// Add, change or remove a host
    #[command(subcommand)]
    Host(Host),
    /// Add your seal to another operator's order
    Approve {
        order: PathBuf,
        /// Only show what it orders
        #[arg(long)]
        show: bool,
        #[command(flatten)]
        fleet: FleetOptions,
    },
}

#[derive(clap::Args)]
pub struct Index {
    /// The signature's entry in the log
    index: u64,
}

#[derive(clap::Subcommand)]
pub enum Host {
    /// Enrol a new host. Put the id that is printed in its agent.toml
    Join(With<Listed>),
    /// Give a host new keys, another address or another eligibility
    Update {
        id: u32,
        #[command(flatten)]
        host: With<Listed>,
    },
    /// Remove a host for good
    Leave {
        id: u32,
        #[command(flatten)]
        fleet: FleetOptions,
    },
}

pub fn run(command: Command) -> Result<()> {
    let text = match command {
        Command::Keygen(Keygen::Operator { file }) => founding::operator_key(&file)?,
        Command::Keygen(Keygen::Host { dir, renew }) => founding::host_keys(&dir, renew)?,
        Command::Roster(Roster::Create { inventory, key, out }) => {
            founding::create(&inventory, &key, &out)?
        }
        Command::Roster(Roster::Sign { roster, key }) => founding::sign(&roster, &key)?,
        Command::See(command) => return see(command),
        Command::Act(command) => return act(command),
    };
    print(&text)
}

fn see(command: See) -> Result<()> {
    match command {
        See::Status { wait: None, fleet } => fleet.print(&Session::open(&fleet.config)?.status()),
        See::Status { wait: Some(entries), fleet } => {
            let (status, settled) = Session::open(&fleet.config)?.await_settled(LogIndex(entries));
            fleet.print(&status)?;
            ensure!(settled, "the fleet has not got there; the status above says what it lacks");
            Ok(())
        }
        See::Log { from, fleet } => fleet.print(&fleet.connect()?.log(LogIndex(from))),
        See::Explain { subject, request: Some(request), fleet } => {
            let request = file::read(&request)?;
            fleet.print(&fleet.connect()?.explain_request(&subject, &request)?)
        }
        See::Explain { subject, request: None, fleet } => {
            let index =
                subject.parse().ok().context("give an entry's index, or a service and a file")?;
            fleet.print(&fleet.connect()?.explain_entry(LogIndex(index))?)
        }
        See::Audit { offline, export, fleet } => {
            let audit = match offline {
                Some(file) => audit_export(Export::load(&file)?)?,
                None => crate::audit(&fleet.config, export.as_deref())?,
            };
            fleet.print(&audit)?;
            ensure!(audit.ok, "the audit failed; see \"A failed audit\" in docs/operating.md");
            Ok(())
        }
        See::Drill(fleet) => {
            let drill = fleet.connect()?.drill()?;
            fleet.print(&drill)?;
            ensure!(drill.missing.is_empty(), "some hosts did not get it; see `cordon status`");
            Ok(())
        }
        See::Dashboard { listen, config } => dashboard::serve(Session::open(&config)?, listen),
    }
}

fn act(command: Act) -> Result<()> {
    match command {
        Act::Revoke(With { args, fleet }) => {
            fleet.order(|_| Ok(Order::Revoke(LogIndex(args.index))))
        }
        Act::Allow(With { args, fleet }) => fleet.order(|_| Ok(Order::Allow(LogIndex(args.index)))),
        Act::Observe { service, switch, fleet } => {
            fleet.order(|_| Ok(Order::Observe { service, only: switch == "on" }))
        }
        Act::Enrol { dir, force, fleet } => fleet.print(&fleet.connect()?.enrol(&dir, force)?),
        Act::Retire { service, fleet } => fleet.order(|_| Ok(Order::Retire { service })),
        Act::Import { export, fleet } => {
            let signatures = fleet.connect()?.import(Export::load(&export)?)?;
            fleet.print(&Imported { signatures })
        }
        Act::Rotate(fleet) => fleet.saved(Session::rotate),
        Act::Host(Host::Join(With { args, fleet })) => fleet.order(|hosts| {
            let first = HostId(hosts.ids());
            Ok(Order::Join { first, hosts: vec![record(hosts, first, &args)?] })
        }),
        Act::Host(Host::Update { id, host: With { args, fleet } }) => fleet.order(|hosts| {
            Ok(Order::Update { host: HostId(id), record: record(hosts, HostId(id), &args)? })
        }),
        Act::Host(Host::Leave { id, fleet }) => fleet.order(|_| Ok(Order::Leave(HostId(id)))),
        Act::Approve { order, show: true, fleet } => {
            let order = Proposal::load(&order)?.signed.order;
            print(&format!("{} {}\n", order.kind(), fleet.connect()?.describe(&order)))
        }
        Act::Approve { order, show: false, fleet } => {
            fleet.saved(|session| session.approve(Proposal::load(&order)?, &order))
        }
    }
}

fn record(fleet: &Fleet, id: HostId, host: &Listed) -> Result<cordon_ledger::HostRecord> {
    let record = host.record(Path::new(""), &fleet.charter().datacenters)?;
    let others = fleet.hosts().filter(|&other| other != id).filter_map(|other| fleet.get(other));
    founding::check_distinct(others.chain([&record])).map(|()| record)
}

impl FleetOptions {
    fn connect(&self) -> Result<Session> {
        Session::connect(&self.config)
    }

    fn order(&self, make: impl FnOnce(&Fleet) -> Result<Order>) -> Result<()> {
        self.saved(|session| session.order(make(session.chain().fleet())?))
    }

    /// Prints the entry that `act` put in the log.
    fn saved(&self, act: impl FnOnce(&mut Session) -> Result<LogIndex>) -> Result<()> {
        let mut session = self.connect()?;
        let index = act(&mut session)?;
        self.print(&session.line(index).expect("its certificate was seen"))
    }

    fn print(&self, view: &(impl Serialize + Display)) -> Result<()> {
        print(&if self.json { serde_json::to_string(view)? + "\n" } else { view.to_string() })
    }
}

#[derive(Serialize)]
struct Imported {
    signatures: usize,
}

impl Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{} signatures from the export are in the log", self.signatures)
    }
}

/// A reader that has seen enough, such as `head`, is no error.
fn print(text: &str) -> Result<()> {
    match std::io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
