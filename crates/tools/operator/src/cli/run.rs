//! Carries out each subcommand, and prints its result as text or JSON.

use std::fmt::{self, Display};
use std::io::Write;
use std::path::Path;

use anyhow::{Result, ensure};
use cordon_ledger::{Command, Fleet, HostId, LogIndex};
use serde::Serialize;

use crate::audit::export::Export;
use crate::audit::{audit, audit_export};
use crate::cli::arguments::{
    CliCommand, FleetOptions, Host, Keygen, Operator, ReadSubcommand, Roster, Token,
    WithFleetOptions, WriteSubcommand,
};
use crate::client::lookup::{FoundSignature, await_ordering};
use crate::client::session::Session;
use crate::client::unordered::is_stranded;
use crate::commands::builds::NativeBuild;
use crate::commands::builds::standing::Standing;
use crate::commands::drill::drill;
use crate::commands::hosts::{distinct, find_host, list_hosts};
use crate::commands::operators::{list_operators, remove_operator};
use crate::commands::outcome::await_outcome;
use crate::commands::retirement::retire_builds;
use crate::commands::safely::{approve_safely, submit_safely};
use crate::commands::services::enrol;
use crate::commands::submit::{
    AwaitsApproval, PendingCommand, rotate_with, submit_command, submit_with_approvers,
};
use crate::commands::tokens::{draft_token, find_token, list_tokens, token_id};
use crate::file::{self, Format};
use crate::founding::init;
use crate::founding::inventory::found_from_inventory;
use crate::founding::keys::{make_host_keys, make_operator_key};
use crate::founding::roster::seal_roster;
use crate::monitoring::attacks::AttackId;
use crate::monitoring::dashboard;
use crate::monitoring::draft::describe_draft;
use crate::monitoring::events::EventPoller;
use crate::monitoring::explain::{explain_attack, explain_entry, explain_request};
use crate::monitoring::log::{entry_row, list_entries};
use crate::monitoring::status::{await_settled, fleet_status};
use crate::monitoring::webhook::Webhook;
use crate::output::print;
use crate::unknown::Unknown;
use crate::{join, limits};

/// Runs one subcommand. `events` and `dashboard` return only on an error.
pub fn run(command: CliCommand) -> Result<()> {
    let text = match command {
        CliCommand::Init(options) => init::run(options)?,
        CliCommand::Join(options) => join::run(options)?,
        CliCommand::Keygen(Keygen::Operator { file }) => make_operator_key(&file)?,
        CliCommand::Keygen(Keygen::Host { dir, renew }) => make_host_keys(&dir, renew)?,
        CliCommand::Roster(Roster::Create { inventory, key, out }) => {
            found_from_inventory(&inventory, &key, &out)?
        }
        CliCommand::Roster(Roster::Sign { roster, key }) => seal_roster(&roster, &key)?,
        CliCommand::Read(command) => return run_read(command),
        CliCommand::Write(command) => return run_write(command),
    };
    print(&text)
}

fn run_read(command: ReadSubcommand) -> Result<()> {
    match command {
        ReadSubcommand::Status { wait: None, tolerate, options } => {
            let mut session = Session::open(&options.config)?;
            let status = fleet_status(&mut session).assess(tolerate);
            session.check_key()?;
            options.print(&status)?;
            if status.unreachable.len() == status.hosts && !options.json {
                eprintln!("{}", session.tried());
            }
            session.leak();
            // With `--json`, a script reads `healthy`, and a failure means that there is no status.
            ensure!(status.healthy || options.json, "the fleet is not healthy");
            Ok(())
        }
        ReadSubcommand::Status { wait: Some(entries), options, .. } => {
            let (status, settled) =
                await_settled(&mut Session::open(&options.config)?, LogIndex(entries));
            options.print(&status)?;
            ensure!(settled, "the wait timed out; the status above says what the fleet lacks");
            ensure!(status.healthy || options.json, "the fleet is not healthy");
            Ok(())
        }
        ReadSubcommand::Log { from, options } => {
            options.show(|session| Ok(list_entries(session, LogIndex(from))))
        }
        ReadSubcommand::Events { from, every, webhook, options } => {
            let mut webhook = webhook.map(|url| Webhook::start(url, options.json)).transpose()?;
            let mut poller = EventPoller::new(options.read_log()?, from.map(LogIndex));
            eprintln!("following the fleet's events");
            let mut follow = || loop {
                let events = poller.poll();
                webhook.iter_mut().for_each(|webhook| webhook.post(&events));
                for event in &events {
                    // This loop must end when its reader does, so it does not use `print`, which
                    // ignores a closed pipe.
                    std::io::stdout().write_all(options.render(event)?.as_bytes())?;
                }
                std::thread::sleep(every);
            };
            let failure = follow();
            webhook.into_iter().for_each(Webhook::finish);
            failure
        }
        ReadSubcommand::Explain { subject, request: Some(request), options } => {
            let request = file::read(&request)?;
            options.show(|session| explain_request(session, &subject, &request))
        }
        ReadSubcommand::Explain { subject, request: None, options } => {
            match AttackId::parse(&subject) {
                Some(id) => options.show(|session| explain_attack(session, id)),
                None => options.show(|session| explain_entry(session, &subject)),
            }
        }
        ReadSubcommand::Audit { offline, export, options } => {
            let audit = match offline {
                Some(file) => audit_export(Export::load(&file)?)?,
                None => audit(&options.config, export.as_deref())?,
            };
            options.print(&audit)?;
            ensure!(audit.ok, "the audit failed; see \"A failed audit\" in docs/operating.md");
            Ok(())
        }
        ReadSubcommand::Outcome { id, timeout, options } => {
            let (session, index) = await_outcome(&options.config, id, timeout)?;
            options.print_entry(&session, index)
        }
        ReadSubcommand::Drill(options) => {
            let drill = drill(&mut options.connect()?)?;
            options.print(&drill)?;
            ensure!(
                drill.missing.is_empty(),
                "some hosts did not get the signature; see `cordon status`"
            );
            Ok(())
        }
        ReadSubcommand::Dashboard { listen, config } => {
            dashboard::serve(Session::open(&config)?, listen)
        }
    }
}

fn run_write(command: WriteSubcommand) -> Result<()> {
    match command {
        WriteSubcommand::Revoke(WithFleetOptions { args, options }) => {
            options.command_about(&args.index, Standing::Revoked)
        }
        WriteSubcommand::Allow(WithFleetOptions { args, options }) => {
            options.command_about(&args.index, Standing::Allowed)
        }
        WriteSubcommand::Observe { what, options } => {
            what.submit(&mut options.connect()?, options.entry_printer())
        }
        WriteSubcommand::Enrol { dir, consent, options } => {
            let report = enrol(&mut options.connect()?, &dir, &consent)?;
            options.print(&report)?;
            ensure!(
                report.objection(&consent, "").is_none(),
                "the build is enrolled, but may lack some of the signatures above"
            );
            Ok(())
        }
        WriteSubcommand::Retire { service, build, older, force, options } => {
            options.saved(|session| {
                let command = match older || !build.is_empty() {
                    true => retire_builds(session, &service, &build)?,
                    false => Command::Retire { service },
                };
                submit_safely(session, command, force)
            })
        }
        WriteSubcommand::Import { what, options } => {
            let imported = what.run(&mut options.connect()?, &options.config)?;
            options.print(&imported)?;
            ensure!(
                imported.doubtful == 0,
                "{} of the entries above were not imported whole",
                imported.doubtful
            );
            ensure!(
                imported.conflicts.is_empty(),
                "this fleet has decided otherwise than the export; run the commands above that you want, and import it again"
            );
            Ok(())
        }
        WriteSubcommand::Rotate { allow_redraws, given: WithFleetOptions { args, options } } => {
            options.saved(|session| match allow_redraws {
                true => submit_with_approvers(session, Command::AllowRedraws, &args),
                false => rotate_with(session, &args),
            })
        }
        WriteSubcommand::Host(command) => host(command),
        WriteSubcommand::Token(command) => token(command),
        WriteSubcommand::Operator(command) => operator(command),
        WriteSubcommand::Approve { file, show: true, consent, options } => {
            let mut session = options.connect()?;
            let pending = PendingCommand::open(&file, &session)?;
            print(&describe_draft(&session, &pending))?;
            pending.check(&session)?;
            let Some(mut build) = NativeBuild::of(&session, &pending)? else { return Ok(()) };
            print(&build.review(&mut session, &pending.signed.command, &consent)?.to_string())
        }
        WriteSubcommand::Approve { file, show: false, consent, options } => {
            approve_safely(&mut options.connect()?, &file, &consent, options.entry_printer())
        }
    }
}

fn host(command: Host) -> Result<()> {
    match command {
        Host::List(options) => options.show(|session| Ok(Lines(list_hosts(session)))),
        Host::Join(WithFleetOptions { args, options }) => options.command(|fleet| {
            let (first, datacenters) =
                (HostId(fleet.ids()), fleet.datacenter_names().map(Into::into));
            let record = args.record(Path::new(""), &Vec::from_iter(datacenters))?;
            let name = args.name.unwrap_or(first.default_name());
            Ok(Command::Join { first, hosts: vec![(name, distinct(fleet, first, record)?)] })
        }),
        Host::Update { id, force, host: WithFleetOptions { args, options } } => {
            options.saved(|session| {
                let fleet = session.chain().fleet();
                let host = find_host(fleet, &id)?;
                let record = distinct(fleet, host, args.apply(fleet, host)?)?;
                submit_safely(session, Command::Update { host, record }, force)
            })
        }
        Host::Leave { hosts, now, force, options } => {
            let mut session = options.connect()?;
            let ids = hosts.iter().map(|host| find_host(session.chain().fleet(), host));
            ids.collect::<Result<Vec<_>>>()?.into_iter().enumerate().try_for_each(|(at, host)| {
                let command = if now { Command::Expel(host) } else { Command::Leave(host) };
                let name_the_rest = |error| match &hosts[at + 1..] {
                    [] => error,
                    rest => AwaitsApproval::as_part(error, &rest.join(" ")),
                };
                let index = submit_safely(&mut session, command, force).map_err(name_the_rest)?;
                options.print_entry(&session, index)
            })
        }
    }
}

fn token(command: Token) -> Result<()> {
    match command {
        Token::Create(WithFleetOptions { args, options }) => {
            let mut session = options.connect()?;
            let (token, command) = draft_token(&session, &args)?;
            let outcome = submit_with_approvers(&mut session, command, &args.approvers);
            // The token's secret is saved nowhere, so it is also printed if the command may
            // still take effect.
            let is_open =
                |error: &anyhow::Error| error.is::<AwaitsApproval>() || error.is::<Unknown>();
            if outcome.as_ref().err().is_none_or(is_open) {
                options.print(&NewToken {
                    id: token_id(token.key().public()),
                    token: token.to_text(),
                })?;
            }
            outcome.map(drop)
        }
        Token::List(options) => {
            options.show(|session| Ok(Lines(list_tokens(session.chain().fleet()))))
        }
        Token::Withdraw { token, options } => {
            options.command(|fleet| Ok(Command::Withdraw(find_token(fleet, &token)?)))
        }
    }
}

fn operator(command: Operator) -> Result<()> {
    match command {
        Operator::List(options) => {
            options.show(|session| Ok(list_operators(session.chain().fleet().operators())))
        }
        Operator::Add { viewer, operator: WithFleetOptions { args, options } } => {
            options.command(|fleet| args.add(fleet.operators(), viewer))
        }
        Operator::Replace(WithFleetOptions { args, options }) => {
            options.command(|fleet| args.replace(fleet.operators()))
        }
        Operator::Remove { name, options } => {
            options.command(|fleet| remove_operator(fleet.operators(), name))
        }
        Operator::Threshold { needed, options } => {
            options.command(|_| Ok(Command::Threshold(needed)))
        }
    }
}

impl FleetOptions {
    fn connect(&self) -> Result<Session> {
        Session::connect(&self.config)
    }

    /// Returns a session with as much of the log as can be read, even if the committee is down.
    fn read_log(&self) -> Result<Session> {
        let mut session = Session::open(&self.config)?;
        session.catch_up_or_fail(limits::READ_TIMEOUT)?;
        Ok(session)
    }

    /// Prints a view of the log, and then fails if that log is not known to be the current one.
    fn show<T: Serialize + Display>(
        &self,
        view: impl FnOnce(&mut Session) -> Result<T>,
    ) -> Result<()> {
        let mut session = self.read_log()?;
        let printed = view(&mut session).and_then(|view| self.print(&view));
        session.ensure_current().and(printed).map(|()| session.leak())
    }

    /// Submits the command that `make` builds from the fleet's current state, and prints its entry.
    fn command(&self, make: impl FnOnce(&Fleet) -> Result<Command>) -> Result<()> {
        self.saved(|session| submit_command(session, make(session.chain().fleet())?))
    }

    /// Like [`Self::command`], for a command about the bug that the user has named.
    fn command_about(&self, signature: &str, standing: Standing) -> Result<()> {
        let mut session = self.connect()?;
        let found = await_ordering(&mut session, signature)?;
        if let (FoundSignature::Unordered(it), Standing::Revoked) = (&found, &standing)
            && is_stranded(&mut session, it)?
        {
            let index = submit_command(&mut session, Command::Bar(it.signature))?;
            return self.print_entry(&session, index);
        }
        standing.give(&mut session, found.entry()?, self.entry_printer())
    }

    /// Prints the entries of a command that may take several. JSON is one value, so it has only the first.
    fn entry_printer(&self) -> impl FnMut(&Session, LogIndex) -> Result<()> {
        let mut is_first = true;
        move |session, index| {
            if std::mem::take(&mut is_first) || !self.json {
                return self.print_entry(session, index);
            }
            entry_row(session, index).iter().for_each(|row| eprint!("{row}"));
            Ok(())
        }
    }

    /// Connects, and prints the entry that `act` puts in the log.
    fn saved(&self, act: impl FnOnce(&mut Session) -> Result<LogIndex>) -> Result<()> {
        let mut session = self.connect()?;
        let index = act(&mut session)?;
        self.print_entry(&session, index)
    }

    fn print_entry(&self, session: &Session, index: LogIndex) -> Result<()> {
        self.print(&entry_row(session, index).expect("its certificate was seen"))
    }

    fn print(&self, view: &(impl Serialize + Display)) -> Result<()> {
        print(&self.render(view)?)
    }

    fn render(&self, view: &(impl Serialize + Display)) -> Result<String> {
        Ok(if self.json { serde_json::to_string(view)? + "\n" } else { view.to_string() })
    }
}

/// A JSON array, or a line for each item.
#[derive(Serialize)]
struct Lines<T>(Vec<T>);

impl<T: Display> Display for Lines<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|line| line.fmt(f))
    }
}

#[derive(Serialize, derive_more::Display)]
#[display("{token}\n")]
struct NewToken {
    id: String,
    token: String,
}
