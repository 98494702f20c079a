//! Hostile datagrams at the socket of a real agent.
#![cfg(feature = "lab")]

mod common;

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use common::LabFleet;
use cordon_agent::setup::{Secret, load_roster};
use cordon_agent::{Config, KeyFolder, wall_clock};
use cordon_host::{Message, gossip, transfer};
use cordon_ledger::{Epoch, Height, HostId, LinkKey, Roster, Sequence, Time, encode};
use cordon_link::discovery::{Answer, Question, is_discovery};
use cordon_link::{Dropped, Frame, Link};

const TARGET: HostId = HostId(0);

/// A running fleet, and an attacker's socket whose address is not in the roster.
struct Attack {
    fleet: LabFleet,
    roster: Roster,
    api: PathBuf,
    socket: UdpSocket,
    sent_bytes: usize,
    received_bytes: usize,
}

fn config(dir: &Path, host: u32) -> Config {
    Config::load(&dir.join(format!("fleet/hosts/{host}/agent.toml"))).unwrap()
}

impl Attack {
    fn new() -> Self {
        let fleet = LabFleet::up(tempfile::tempdir().unwrap(), "--hosts 6");
        let config = config(fleet.dir(), TARGET.0);
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        // This timeout only keeps a failing test from hanging.
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        let roster = load_roster(&config.roster, &config.fleet).unwrap();
        Self { api: fleet.api(0), fleet, roster, socket, sent_bytes: 0, received_bytes: 0 }
    }

    fn target(&self) -> (SocketAddr, LinkKey) {
        (self.roster.hosts()[0].address(), self.roster.hosts()[0].link())
    }

    fn as_host(&self, host: u32) -> Link {
        let secret = KeyFolder::at(&config(self.fleet.dir(), host).keys).identity().unwrap();
        Link::new(HostId(host), secret.link(), 8, Time::ZERO)
    }

    fn as_operator(&self) -> Link {
        let config = cordon_operator::Config::load(&self.fleet.dir().join("fleet/operator.toml"));
        Link::new(
            HostId::of_operator(0),
            Secret::load(&config.unwrap().key).unwrap().link(),
            8,
            Time::ZERO,
        )
    }

    fn seal(&self, link: &mut Link, message: &[u8]) -> Vec<u8> {
        link.encrypt(wall_clock(), TARGET, self.target().1, &Frame::split(message)[0]).to_vec()
    }

    fn send(&mut self, datagram: &[u8]) {
        self.sent_bytes += self.socket.send_to(datagram, self.target().0).unwrap();
    }

    /// Sends `message`, and returns all that comes back up to the first answer that is `awaited`.
    fn ask(
        &mut self,
        link: &mut Link,
        message: Message,
        awaited: fn(&Message) -> bool,
    ) -> Vec<Message> {
        self.send(&self.seal(link, &encode(&message)));
        let (mut answers, mut buffer) = (Vec::new(), [0; 2048]);
        while !answers.last().is_some_and(awaited) {
            let length = self.socket.recv(&mut buffer).unwrap();
            self.received_bytes += length;
            if is_discovery(&buffer[..length]) {
                continue;
            }
            let (_, bytes) = link.open(&mut buffer[..length], |_| Some(self.target().1)).unwrap();
            answers.extend(bytes.map(|bytes| Message::decode(&bytes).unwrap()));
        }
        answers
    }

    /// Sends a recovery query as a barrier. The agent answers in order, so no reply to an earlier
    /// datagram comes after the reply to this one.
    fn send_recovery_query(&mut self, operator: &mut Link) -> Vec<Message> {
        self.ask(operator, Message::RecoveryQuery { nonce: 1 }, |m| {
            matches!(m, Message::Present { .. })
        })
    }

    fn dropped(&self, reason: &str) -> u64 {
        let mut curl = Command::new("curl");
        let metrics =
            curl.args(["-s", "http://x/metrics", "--unix-socket"]).arg(&self.api).output();
        let metrics = String::from_utf8(metrics.unwrap().stdout).unwrap();
        let name = format!("cordon_packets_dropped_total{{reason=\"{reason}\"}} ");
        metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap_or(0)
    }

    fn large_request(&self) -> Message {
        Message::WantModule { digest: self.roster.genesis().services[0].digest, offset: 0 }
    }
}

#[test]
fn bad_packets_are_counted_and_get_no_answer() {
    let mut attack = Attack::new();
    let mut operator = attack.as_operator();
    let good = attack.seal(&mut operator, &encode(&Message::Echo(0)));
    attack.send(&good);
    let changed = |change: fn(&mut Vec<u8>)| {
        let mut datagram = good.clone();
        change(&mut datagram);
        datagram
    };
    let mut impostor = Link::new(HostId(1), Secret([7; 32]).link(), 8, Time::ZERO);
    for (reason, datagram) in [
        ("replayed", good.clone()),
        ("truncated", Vec::new()),
        ("truncated", changed(|datagram| datagram.truncate(20))),
        ("oversized", changed(|datagram| datagram.resize(9000, 0))),
        ("version", changed(|datagram| datagram[0] ^= 0x80)),
        ("stranger", changed(|datagram| datagram[1..5].fill(0x7f))),
        ("forged", changed(|datagram| *datagram.last_mut().unwrap() ^= 1)),
        ("forged", changed(|datagram| datagram.truncate(datagram.len() - 1))),
        ("forged", attack.seal(&mut impostor, &encode(&attack.large_request()))),
        ("malformed", attack.seal(&mut operator, b"\xff is no message")),
    ] {
        let before = attack.dropped(reason);
        attack.send(&datagram);
        assert_eq!(
            attack.send_recovery_query(&mut operator).len(),
            1,
            "a {reason} packet was answered"
        );
        assert_eq!(attack.dropped(reason), before + 1, "{reason}");
    }
}

#[test]
fn a_datagram_from_before_a_restart_is_refused_after_it() {
    let mut attack = Attack::new();
    let mut operator = attack.as_operator();
    let recorded = attack.seal(&mut operator, &encode(&Message::RecoveryQuery { nonce: 7 }));
    attack.send(&recorded);
    attack.socket.recv(&mut [0; 2048]).unwrap();
    common::signal("KILL", &attack.fleet.host(0)["pid"]);
    let mut again = attack.fleet.command(0).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(again.stderr.take().unwrap()).lines();
    log.find(|line| line.as_ref().unwrap().contains("started")).unwrap().unwrap();

    attack.send(&recorded);
    let mut buffer = [0; 2048];
    let length = attack.socket.recv(&mut buffer).unwrap();
    let answer = operator.open(&mut buffer[..length], |_| Some(attack.target().1));
    assert_eq!(answer, Err(Dropped::ClockNotice));
    let answers = attack.send_recovery_query(&mut operator);
    assert!(matches!(answers[..], [Message::Present { nonce: 1, .. }]), "{answers:?}");
    again.kill().unwrap();
    again.wait().unwrap();
}

/// The attacker's socket stands for a victim, in whose name recorded packets are sent again.
#[test]
fn a_host_cannot_be_made_to_flood_a_third_party() {
    let mut attack = Attack::new();
    let (mut host, mut operator) = (attack.as_host(1), attack.as_operator());
    attack.send(&attack.seal(&mut host, &encode(&attack.large_request())));
    assert_eq!(
        attack.send_recovery_query(&mut operator).len(),
        1,
        "a host is answered at its own address"
    );

    let is_challenge = |message: &Message| matches!(message, Message::Challenge(_));
    let answers = attack.ask(&mut operator, attack.large_request(), is_challenge);
    let [Message::Challenge(cookie)] = answers[..] else { panic!("{answers:?}") };
    attack.send(&attack.seal(&mut operator, &encode(&Message::Echo(!cookie))));
    attack.send_recovery_query(&mut operator);
    attack.send_recovery_query(&mut operator);
    assert!(attack.received_bytes <= 3 * attack.sent_bytes);

    // The real operator receives the challenge at its own address, and then gets what it asked for.
    attack.ask(&mut operator, Message::Echo(cookie), |m| matches!(m, Message::Module { .. }));
    assert!(attack.received_bytes > 10 * attack.sent_bytes);
}

/// A host that has restarted alone searches for the fleet, and asks whoever sends to it.
#[test]
fn a_stranger_that_answers_a_search_is_served_nothing() {
    let mut attack = Attack::new();
    (0..6).for_each(|host| common::signal("KILL", &attack.fleet.host(host)["pid"]));
    let mut again = attack.fleet.command(0).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(again.stderr.take().unwrap()).lines();
    log.find(|line| line.as_ref().unwrap().contains("started")).unwrap().unwrap();

    // The search begins in the engine's first turn, and the metrics are read only between two turns.
    let (mut operator, mut buffer) = (attack.as_operator(), [0; 2048]);
    attack.send_recovery_query(&mut operator);
    attack.dropped("stranger");
    let (id, secret) = (HostId(123_456), Secret([7; 32]).link());
    let link = secret.public();
    let mut stranger = Link::new(id, secret, 8, Time::ZERO);
    attack.send(&attack.seal(&mut stranger, b"junk"));
    let length = attack.socket.recv(&mut buffer).unwrap();
    let (nonce, _) = Question::from_datagram(attack.roster.id(), &buffer[..length]).unwrap();
    let answer = Answer { id, link, addresses: Vec::new(), state: None };
    attack.send(&answer.to_datagram(nonce).unwrap());

    // The host asks for the blocks that the stranger claims, after any answer to its requests.
    let nothing = Sequence::default();
    for message in [
        Message::Gossip(gossip::Message::Pull { first: Height(1) }),
        Message::Gossip(gossip::Message::Poll(Height(0), nothing)),
        Message::Transfer(transfer::Message::WantHandovers(Epoch(0))),
    ] {
        attack.send(&attack.seal(&mut stranger, &encode(&message)));
    }
    let claim = Message::Gossip(gossip::Message::Have(Height(1), nothing));
    let is_pull = |it: &Message| matches!(it, Message::Gossip(gossip::Message::Pull { .. }));
    let mut heard = attack.ask(&mut stranger, claim, is_pull);
    again.kill().unwrap();
    again.wait().unwrap();
    heard.retain(|it| !is_pull(it) && !matches!(it, Message::Gossip(gossip::Message::Poll(..))));
    assert_eq!(heard, []);
}
