//! A roster and certificates for unit tests, made with keys that the tests know.

use std::net::{SocketAddr, UdpSocket};

use cordon_agent::setup::{HostPublicKeys, Secret, sign_roster, write_toml};
use cordon_agent::wall_clock;
use cordon_host::Message;
use cordon_ledger::{
    Batch, Block, BuildId, Chain, Command, Digest, Entry, Genesis, HostId, LogIndex, Module, Phase,
    Roster, Round, SecretKey, Services, Signature, Time, encode,
};
use cordon_link::{DATAGRAM_BYTES_MAX, Frame, Link};

use crate::client::config::Config;
use crate::client::history::History;
use crate::client::session::Session;

pub const OPERATOR: Secret = Secret([0xff; 32]);

/// Hosts 0 to 3 are the committee. Each host's keys come from its number.
pub fn roster(module: Module) -> Roster {
    roster_at(module, Time::from_secs(1), |n| ([127, 0, 0, n], 1).into())
}

/// Like [`roster`], with another round trip, and the address of each host's number.
fn roster_at(module: Module, round_trip: Time, address: impl Fn(u8) -> SocketAddr) -> Roster {
    let record =
        |n: u8| HostPublicKeys::new(&Secret([n; 32]), [n; 32]).record(address(n), 0, n < 4);
    let (operator, second) = (OPERATOR, Time::from_secs(1));
    let genesis = Genesis {
        operators: vec![operator.operator()],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee: 4,
        seed: Digest::default(),
        round_trip,
        rotate_every: second,
        replace_after: second,
        retention: Default::default(),
        datacenters: vec!["here".into()],
        services: vec![module],
    };
    sign_roster(genesis, &Vec::from_iter((0..8).map(record)), &operator).unwrap()
}

/// The next block of `chain`, holding `entry`, with the whole committee's seals.
pub fn certified(chain: &Chain, entry: Entry) -> Block {
    certified_batch(chain, vec![entry])
}

pub fn certified_batch(chain: &Chain, entries: Vec<Entry>) -> Block {
    let batch = Batch(entries.into());
    let vote = chain.vote(Round(0), Phase::Precommit, Some(chain.head(&batch)));
    let seal =
        |host: HostId| SecretKey::from_seed([host.0 as u8; 32]).seal(chain.fleet().id(), &vote);
    let committee = chain.committee();
    let certificate = committee.gather(committee.seats().zip(committee.hosts().map(seal))).unwrap();
    Block::new(batch, Round(0), certificate)
}

/// A session that has `history` as its cached log.
pub fn session_with(history: &History) -> Session {
    let (folder, roster) = (tempfile::tempdir().unwrap(), history.chain.fleet().roster());
    let [path, key] = ["operator.toml", "key"].map(|name| folder.path().join(name));
    std::fs::write(folder.path().join("roster"), roster.to_bytes()).unwrap();
    OPERATOR.save(&key).unwrap();
    history.save(&folder.path().join("log")).unwrap();
    let fleet = roster.id().to_string();
    write_toml(&path, &Config { fleet, roster: "roster".into(), key, ..Config::default() })
        .unwrap();
    Session::open(&path).unwrap()
}

/// A session with four members on real sockets. Each answers by the script for its number.
pub fn session_with_scripts<Script>(script_of: impl Fn(u8) -> Script) -> Session
where
    Script: FnMut(&Chain, Message) -> Option<Message> + Send + 'static,
{
    let sockets = [(); 4].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let address = |n: u8| {
        let bound = sockets.get(usize::from(n)).map(|it| it.local_addr().unwrap());
        bound.unwrap_or(SocketAddr::from(([127, 0, 0, n], 1)))
    };
    // No timeout is meant to pass, however slow the machine is.
    let history = History::new(roster_at(toy(0), Time::from_secs(10), address));
    for (number, socket) in (0..).zip(sockets) {
        let (chain, mut script) = (history.chain.clone(), script_of(number));
        let mut link =
            Link::new(HostId(number.into()), Secret([number; 32]).link(), usize::MAX, Time::ZERO);
        let (operator, mut buffer) = (OPERATOR.link().public(), [0; DATAGRAM_BYTES_MAX]);
        std::thread::spawn(move || {
            while let Ok((length, source)) = socket.recv_from(&mut buffer) {
                if let Ok((from, Some(bytes))) =
                    link.open(&mut buffer[..length], |_| Some(operator))
                    && let Some(answer) = Message::decode(&bytes).and_then(|it| script(&chain, it))
                {
                    for frame in Frame::split(&encode(&answer)) {
                        socket
                            .send_to(&link.encrypt(wall_clock(), from, operator, &frame), source)
                            .ok();
                    }
                }
            }
        });
    }
    session_with(&history)
}

pub fn toy(version: u8) -> Module {
    Module { name: "toy".into(), digest: Digest([version; 32]), bytes: 1 }
}

pub fn on(build: u32, bug: u8) -> Signature {
    Signature { build: BuildId(build), bug: [bug; 16] }
}

/// The log of a fleet whose only service is [`toy`].
pub struct ToyLog(History);

impl ToyLog {
    pub fn new() -> Self {
        Self(History::new(roster(toy(0))))
    }

    pub fn services(&self) -> &Services {
        self.0.chain.services()
    }

    pub fn history(&self) -> &History {
        &self.0
    }

    pub fn session(&self) -> Session {
        session_with(&self.0)
    }

    pub fn order(&mut self, signature: Signature) -> LogIndex {
        self.append(Entry::Signature(signature))
    }

    pub fn give(&mut self, command: Command) -> LogIndex {
        let mut signed = self.0.chain.draft(command);
        signed.approve(self.0.chain.fleet().id(), 0, &OPERATOR.signing(), Time::MAX);
        self.append(Entry::Command(Box::new(signed)))
    }

    fn append(&mut self, entry: Entry) -> LogIndex {
        self.0.extend(&[certified(&self.0.chain, entry)]).unwrap();
        assert!(self.0.void.is_empty(), "the entry had no effect");
        self.0.chain.last().0
    }
}
