//! Cordon itself is upgraded, to a version that has one more kind of message.
//!
//! That version is this test's own program: the agent, with a [`Greeter`] on its sockets.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use cordon_agent::{Config, Datagram, Hooks, KeyFolder, Wire, setup, wall_clock};
use cordon_ledger::{Chain, Ed25519, HostId, Time};
use cordon_link::{Frame, Link};

use super::*;

/// With a host's configuration in this variable, the test's program runs as that host.
const NEXT_VERSION: &str = "CORDON_TEST_NEXT_VERSION";
/// The added message, as a kind of its own and as a new kind within each of the first three.
const GREETINGS: [&[u8]; 4] = [b"\x78hello", b"\0\x78hello", b"\x01\x78hello", b"\x02\x78hello"];

/// Follows each of the agent's datagrams with a greeting, even to an operator, and prints those that it gets.
struct Greeter {
    link: Link,
    chain: Chain,
    unsent: VecDeque<Datagram>,
    count: usize,
}

impl Wire for Greeter {
    fn outgoing(&mut self, _: Time, datagram: Datagram) -> Option<Datagram> {
        let Datagram { to, address, .. } = datagram;
        if let Some(key) = self.chain.fleet().link_key(to) {
            self.count += 1;
            let frame = &Frame::split(GREETINGS[self.count % GREETINGS.len()])[0];
            let bytes = self.link.encrypt(wall_clock(), to, key, frame);
            self.unsent.push_back(Datagram { to, address, bytes });
        }
        Some(datagram)
    }

    fn release(&mut self, _: Time) -> Option<Datagram> {
        self.unsent.pop_front()
    }

    fn next_release(&self) -> Option<Time> {
        self.unsent.front().map(|_| Time::ZERO)
    }

    fn receive(
        &mut self,
        socket: BorrowedFd,
        buffer: &mut [u8],
    ) -> std::io::Result<(usize, SocketAddr)> {
        let (length, source) = UdpSocket::from(socket.try_clone_to_owned()?).recv_from(buffer)?;
        let opened =
            self.link.open(&mut buffer[..length].to_vec(), |it| self.chain.fleet().link_key(it));
        if let Ok((from, Some(message))) = opened
            && GREETINGS.contains(&&message[..])
        {
            println!("greeted by {}.", from.0);
        }
        Ok((length, source))
    }

    fn admits(&mut self, _: HostId) -> bool {
        true
    }
}

fn run_next_version(config: &Config) {
    let secret = KeyFolder::at(&config.keys).identity().unwrap().link();
    let link = Link::new(HostId(config.host.unwrap()), secret, usize::MAX, Time::ZERO);
    let roster = setup::load_roster(&config.roster, &config.fleet).unwrap();
    let chain = Chain::new(roster.into(), Arc::new(Ed25519));
    let greeter = Greeter { link, chain, unsent: VecDeque::new(), count: 0 };
    cordon_agent::run(config, Hooks { wire: Some(Box::new(greeter)), ..Hooks::default() }).unwrap();
}

fn start_next_version(fleet: &Fleet, host: usize) -> fleet::Agent {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command
        .args(["--nocapture", "versions::"])
        .env(NEXT_VERSION, fleet.home(host).join("agent.toml"));
    command.stdout(fs::File::create(fleet.home(host).join("greetings")).unwrap());
    fleet::Agent(command.stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn a_fleet_under_attack_is_upgraded_a_datacenter_at_a_time() {
    if let Some(path) = std::env::var_os(NEXT_VERSION) {
        return run_next_version(&Config::load(path.as_ref()).unwrap());
    }
    let fleet = Fleet::with("--datacenters 4");
    let bugs = ["high-shelf", "long-value", "long-name"];
    let mut servers = Vec::from_iter((0..8).map(|host| fleet.run(host, ORDINARY)));
    let await_all = |signatures: usize| {
        (0..8).for_each(|host| {
            eventually(|| fleet.status(host)["servers"][0]["signatures"] == signatures)
        })
    };
    let confirm = |host, bug| {
        let exploit = &inputs(&format!("attack/{bug}"))[0];
        eventually(|| {
            fleet.post(host, "detections", exploit);
            fleet.post(host, "check?report=false", exploit)["entry"].is_number()
        })
    };
    confirm(0, bugs[0]);
    await_all(1);

    let known = AtomicUsize::new(1);
    let roll = || {
        let (mut hosts, mut agents) = (Vec::from_iter(0..8), Vec::new());
        hosts.sort_by_key(|&it| fleet.lab.host(it)["datacenter"].as_u64().unwrap());
        for (step, datacenter) in hosts.chunks(2).enumerate() {
            fleet.signal("TERM", datacenter.to_vec());
            eventually(|| datacenter.iter().all(|&it| !fleet.lab.api(it).exists()));
            // While it is down, an old host and then a new one find a bug. Each quorum needs both versions.
            if let 1 | 2 = step {
                confirm(hosts[if step == 1 { 7 } else { 0 }], bugs[step]);
            }
            agents.extend(datacenter.iter().map(|&it| start_next_version(&fleet, it)));
            await_all(bugs.len().min(step + 1));
            known.store(bugs.len().min(step + 1), SeqCst);
            fleet.operate("status --wait");
            if step == 2 {
                fleet.operate("rotate");
                fleet.operate("status --wait");
                let has_dropped =
                    |&it: &usize| fleet.get(it, "/metrics").contains("reason=\"malformed\"");
                let greetings = |&it: &usize| fs::read_to_string(fleet.home(it).join("greetings"));
                eventually(|| hosts[6..].iter().any(has_dropped));
                eventually(|| {
                    hosts[..6].iter().flat_map(greetings).any(|it| it.contains("greeted by"))
                });
                assert!(
                    hosts
                        .iter()
                        .all(|&it| fleet.get(it, "/metrics").contains("cordon_bans_total 0"))
                );
            }
        }
        fleet.operate("audit");
        agents
    };
    std::thread::scope(|threads| {
        let roll = threads.spawn(roll);
        let mut is_last = false;
        while !std::mem::replace(&mut is_last, roll.is_finished()) {
            for depot in &mut servers {
                for bug in &bugs[..known.load(SeqCst)] {
                    assert!(!depot.answers(&inputs(&format!("attack/{bug}"))[1]), "{bug}");
                }
                depot.carries_on();
            }
        }
    });
}
