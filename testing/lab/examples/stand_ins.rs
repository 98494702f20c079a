//! Answers surveys for the hosts of a large roster, for `testing/bench/large/measure.py`.
//!
//! The stand-ins share one key and a few ports, and are told apart by their loopback addresses. They say that they
//! are current, and take no other part in the fleet.

use std::collections::HashMap;
use std::io::IoSliceMut;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use cordon_agent::setup::Secret;
use cordon_agent::{enlarge_buffers, wall_clock};
use cordon_host::{Census, Message, Presence};
use cordon_ledger::{Chain, Ed25519, HostId, Roster, Time, encode};
use cordon_link::{DATAGRAM_BYTES_MAX, Frame, Link, Packet};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, setsockopt, sockopt};

#[derive(Parser)]
struct Options {
    roster: PathBuf,
    key: PathBuf,
    /// Each gets a thread, which prints a line once it is ready.
    ports: Vec<u16>,
}

fn main() -> Result<()> {
    let Options { roster, key, ports } = Options::parse();
    let (roster, secret) = (Roster::read(std::fs::read(roster)?.into())?, &Secret::load(&key)?);
    let chain = &Chain::new(roster.into(), std::sync::Arc::new(Ed25519));
    std::thread::scope(|scope| {
        let start = |port| scope.spawn(move || serve(chain, secret, port));
        let threads = Vec::from_iter(ports.into_iter().map(start));
        threads.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })
}

fn serve(chain: &Chain, secret: &Secret, port: u16) -> Result<()> {
    let fleet = chain.fleet();
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))?;
    setsockopt(&socket, sockopt::BindToDevice, &"lo".into())?;
    setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
    enlarge_buffers(&socket, 64 << 20)?;
    let (operator, secret, mut links) = (HostId::of_operator(0), secret.link(), HashMap::new());
    for (id, record) in (0..).zip(fleet.roster().hosts()).filter(|it| it.1.address().port() == port)
    {
        let mut link = Link::new(HostId(id), secret.clone(), usize::MAX, Time::ZERO);
        fleet.link_key(operator).into_iter().for_each(|key| link.warm(operator, key));
        links.insert(record.address().ip(), Box::new(link));
    }
    println!("{} hosts on port {port}", links.len());
    let (mut buffer, mut control) =
        ([0; DATAGRAM_BYTES_MAX], nix::cmsg_space!(nix::libc::in_pktinfo));
    loop {
        let into = &mut [IoSliceMut::new(&mut buffer)];
        let received =
            recvmsg::<SockaddrIn>(socket.as_raw_fd(), into, Some(&mut control), MsgFlags::empty())?;
        let (length, source) = (received.bytes, received.address.map(SocketAddrV4::from));
        if let Some(ControlMessageOwned::Ipv4PacketInfo(info)) = received.cmsgs()?.next()
            && let Some(link) = links.get_mut(&IpAddr::from(info.ipi_addr.s_addr.to_ne_bytes()))
            && let Some((answer, source)) = answer(chain, link, &mut buffer[..length]).zip(source)
        {
            socket.send_to(&answer, source)?;
        }
    }
}

fn answer(chain: &Chain, link: &mut Link, datagram: &mut [u8]) -> Option<Packet> {
    let fleet = chain.fleet();
    let (from, question) = link.open(datagram, |peer| fleet.link_key(peer)).ok()?;
    let presence = Presence { ready: true, head: chain.last().1, ..Presence::default() };
    let census = || Census { version: "stand-in".into(), rows: Vec::new() };
    let answer = match Message::decode(&question?)? {
        Message::RecoveryQuery { nonce } => {
            Message::Present { nonce, presence, unordered: Vec::new() }
        }
        Message::WantCensus(nonce) => Message::Census(nonce, census()),
        Message::WantState { nonce, .. } => Message::State(nonce, presence, census()),
        Message::WantActivity => Message::Activity(cordon_host::Activity {
            started_us: 1,
            tallies: Vec::new(),
            stops: 0,
        }),
        _ => return None,
    };
    Some(link.encrypt(
        wall_clock(),
        from,
        fleet.link_key(from)?,
        &Frame::split(&encode(&answer)).pop()?,
    ))
}
