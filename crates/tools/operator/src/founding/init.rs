//! `cordon init`: founds a fleet from the hosts that run `cordon join`, which are its *founders*.
//!
//! Until there is a roster there is no committee, so this subcommand answers the founders itself.
//! Once all of them have applied, it seals the roster, and sends them the roster and the modules.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use cordon_agent::setup::{Secret, module_path};
use cordon_agent::{chunk_of, in_family_of, wall_clock};
use cordon_host::{CHUNK_BYTES, Message};
use cordon_ledger::{
    Applicant, Digest, Ed25519, HostId, Join, LogIndex, PublicKey, Rejection, Roster, Time,
    Verifier, check_address, check_host_name, check_name, encode,
};
use cordon_link::discovery::{Answer, EnrolmentState, Question};
use cordon_link::{Frame, Link, Packet};

use crate::client::peer::Socket;
use crate::founding::keys::make_operator_key;
use crate::founding::recovery;
use crate::founding::roster::{build_services, describe_roster, prepare_folder, write_roster};
use crate::founding::settings::{Settings, check_spelling};
use crate::join::token::{JoinToken, Trust, founding_id};
use crate::output::print;
use crate::{file, limits};

#[derive(clap::Args)]
pub struct Options {
    /// This machine's UDP address, which the founders must be able to reach
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address at which the founders reach this machine, if --listen is a wildcard or is behind NAT
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// A datacenter, and how many hosts there found the fleet, such as east=16. May be repeated
    #[arg(long = "datacenter", value_name = "NAME=HOSTS", required = true, value_parser = datacenter)]
    datacenters: Vec<(String, usize)>,
    /// The folder of a service to protect. May be repeated
    #[arg(long = "service", value_name = "DIR")]
    services: Vec<PathBuf>,
    /// Your name in the log. Your key is made as NAME.key, unless that exists
    #[arg(long, value_name = "NAME", default_value = "operator")]
    operator: String,
    /// The folder for your key and operator.toml
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// The folder for the recovery key, which belongs on another disk [default: DIR/recovery]
    #[arg(long, value_name = "FOLDER")]
    recovery: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
}

fn datacenter(text: &str) -> Result<(String, usize)> {
    let (name, hosts) = text.split_once('=').context("write NAME=HOSTS")?;
    check_name(name)?;
    Ok((name.to_owned(), hosts.parse::<std::num::NonZeroU16>()?.get().into()))
}

/// The founders that have applied so far.
struct Founders {
    scope: Digest,
    address: SocketAddr,
    /// For each token: its datacenter's number, and how many hosts it is for.
    tokens: BTreeMap<PublicKey, (u8, usize)>,
    /// Each founder with its datacenter's number. They are sorted by datacenter, as in a roster.
    hosts: Vec<(u8, Applicant)>,
}

impl Founders {
    fn wanted(&self) -> usize {
        self.tokens.values().map(|&(_, hosts)| hosts).sum()
    }

    /// Adds an applicant, unless it is there already. Returns its position, which becomes its id
    /// once all founders have applied.
    fn admit(&mut self, join: &Join) -> Result<usize> {
        let new = &join.applicant;
        let &(datacenter, wanted) = self.tokens.get(&new.token).ok_or(Rejection::NoSuchToken)?;
        if let Some(position) = self.hosts.iter().position(|(_, old)| old == new) {
            return Ok(position);
        }
        ensure!(Ed25519.verify(&join.claims(self.scope)), Rejection::BadSeal);
        new.check_version()?;
        check_host_name(&new.name)?;
        check_address(new.address, Some(self.address))?;
        let clashes = |old: &Applicant| {
            old.name == new.name || old.address == new.address || old.identity == new.identity
        };
        ensure!(
            !self.hosts.iter().any(|(_, old)| clashes(old)),
            "another founder has that name, address or key"
        );
        let there = self.hosts.iter().filter(|(other, _)| *other == datacenter).count();
        ensure!(
            there < wanted,
            "that datacenter has all its founders; join later, with `cordon token create`"
        );
        let position = self.hosts.partition_point(|(other, _)| *other <= datacenter);
        self.hosts.insert(position, (datacenter, new.clone()));
        print(&format!("{} has joined: {} of {}\n", new.name, self.hosts.len(), self.wanted()))?;
        Ok(position)
    }

    /// Returns the answer to `datagram`, if that is a request to join. `fleet` is `None` until the
    /// roster is sealed.
    fn answer(
        &mut self,
        datagram: &[u8],
        operator: &Secret,
        fleet: Option<Digest>,
    ) -> Option<Packet> {
        let (nonce, Question::Join { join, .. }) = Question::from_datagram(self.scope, datagram)?
        else {
            return None;
        };
        let state = Some(match (self.admit(&join), fleet) {
            (Ok(position), Some(fleet)) => {
                EnrolmentState::Enrolled { host: HostId(position as u32), fleet }
            }
            (Ok(_), None) => EnrolmentState::Pending,
            (Err(why), _) => EnrolmentState::Refused(why.to_string()),
        });
        let (id, link) = (HostId::of_operator(0), operator.link().public());
        Answer { id, link, addresses: Vec::new(), state }.to_datagram(nonce)
    }
}

/// Returns the text to print.
pub(crate) fn run(options: Options) -> Result<String> {
    let Options { listen, address, datacenters, services, operator: name, dir, recovery, settings } =
        options;
    let advice = if address.is_some() { "fix --address" } else { "fix --listen, or add --address" };
    let address = address.unwrap_or(listen);
    check_address(address, None).context(advice)?;
    let listen = in_family_of(address, listen);
    check_name(&name).context("fix --operator")?;
    ensure!(name != recovery::NAME, "fix --operator: that is the name of the recovery key");
    let names: Vec<String> = datacenters.iter().map(|(name, _)| name.clone()).collect();
    ensure!(BTreeSet::from_iter(&names).len() == names.len(), "name each datacenter once");
    names.iter().try_for_each(|name| check_spelling(name, names.iter().map(String::as_str)))?;
    prepare_folder(&dir)?;
    let key = dir.join(format!("{name}.key"));
    make_operator_key(&key)?;
    let operator = Secret::load(&key)?;
    let recovery = recovery.unwrap_or(dir.join(recovery::NAME));
    let operators = vec![(name, operator.operator()), recovery::make_key(&recovery, &dir)?];
    let mut genesis = settings.genesis(operators, 1, names);
    let hosts = datacenters.iter().map(|&(_, hosts)| hosts).sum();
    genesis.check(hosts)?;
    genesis.services = build_services(services, &dir)?;
    let socket = Socket::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;

    let trust = Trust::FoundingOperator(operator.signing().public(), founding_id(&genesis));
    let mut founders =
        Founders { scope: trust.scope(), address, tokens: BTreeMap::new(), hosts: Vec::new() };
    let token_file = |datacenter: &str| dir.join(format!("{datacenter}.token"));
    for (number, (datacenter, hosts)) in (0..=u8::MAX).zip(&datacenters) {
        let token = JoinToken {
            secret: rand::random(),
            trust,
            addresses: vec![address],
            seeds: Vec::new(),
            seen: LogIndex(0),
        };
        founders.tokens.insert(token.key().public(), (number, *hosts));
        let (text, path) = (token.to_text(), token_file(datacenter));
        file::replace(&path, format!("{text}\n").as_bytes())?;
        print(&format!(
            "On {hosts} hosts in {datacenter} (first copy the secret token {} to each):\n  \
             cordon join - --dir HOME --name NAME --address IP:PORT <{datacenter}.token\n",
            path.display()
        ))?;
    }
    while founders.hosts.len() < founders.wanted() {
        if let Some((datagram, source)) = socket.receive(Instant::now() + limits::FOUNDING_TIMEOUT)
        {
            founders
                .answer(&datagram, &operator, None)
                .inspect(|answer| socket.send(source, answer));
        }
    }
    let host =
        |(datacenter, it): &(u8, Applicant)| (Some(it.name.clone()), it.record(*datacenter, true));
    let roster = write_roster(genesis, founders.hosts.iter().map(host).collect(), &key, &dir)?;
    // The operator may interrupt the wait for a dead founder. A failure here must not strand the others.
    let advice = recovery::complete(&recovery, &roster);
    let missing = serve_files(&socket, &mut founders, &roster, &operator, &dir)?;
    datacenters.iter().for_each(|(datacenter, _)| drop(fs::remove_file(token_file(datacenter))));
    let text = describe_roster(&roster)? + &advice? + "Now start `cordon agent` on each host.\n";
    if !missing.is_empty() {
        print(&text)?;
        bail!(
            "the fleet is founded, but {} did not finish; have each join with a token from `cordon token create`",
            missing.join(", ")
        );
    }
    Ok(text)
}

/// Sends the founders the roster and the modules. Returns the names of the founders that did not
/// fetch every file.
fn serve_files(
    socket: &Socket,
    founders: &mut Founders,
    roster: &Roster,
    operator: &Secret,
    dir: &Path,
) -> Result<Vec<String>> {
    let mut files = BTreeMap::from([(roster.id(), File::open(dir.join("roster"))?)]);
    for module in &roster.genesis().services {
        files.insert(module.digest, File::open(module_path(&dir.join("modules"), module.digest))?);
    }
    let ids = (0..roster.count() as u32).map(HostId);
    let mut unsent: BTreeSet<_> =
        ids.flat_map(|host| files.keys().map(move |&file| (host, file))).collect();
    let mut link = Link::new(HostId::of_operator(0), operator.link(), usize::MAX, Time::ZERO);
    let mut until = Instant::now() + limits::FOUNDING_TIMEOUT;
    while let Some((mut datagram, source)) = socket.receive(until) {
        founders
            .answer(&datagram, operator, Some(roster.id()))
            .inspect(|answer| socket.send(source, answer));
        let record = |host: HostId| roster.hosts().get(host.0 as usize).copied();
        if let Ok((host, Some(bytes))) = link.open(&mut datagram, |host| Some(record(host)?.link()))
            && let Some(Message::WantModule { digest, offset }) = Message::decode(&bytes)
            && let Some(chunk) = files.get(&digest).and_then(|file| chunk_of(file, digest, offset))
            && let Some(to) = record(host)
        {
            for frame in Frame::split(&encode(&chunk)) {
                socket.send(to.address(), &link.encrypt(wall_clock(), host, to.link(), &frame));
            }
            if matches!(chunk, Message::Module { bytes, .. } if bytes.len() < CHUNK_BYTES) {
                unsent.remove(&(host, digest));
            }
            until = Instant::now()
                + if unsent.is_empty() {
                    limits::FOUNDING_LINGER
                } else {
                    limits::FOUNDING_TIMEOUT
                };
        }
    }
    let missing: BTreeSet<_> = unsent.into_iter().map(|(host, _)| host).collect();
    Ok(missing.into_iter().filter_map(|host| roster.name(host)).collect())
}
