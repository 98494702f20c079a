//! The operator as a peer on the hosts' own link. There is no server to trust, or to lose.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Instant;

use anyhow::{Context, Result};
use cordon_agent::wall_clock;
use cordon_host::Message;
use cordon_ledger::{Fleet, HostId, Time, encode};
use cordon_link::{DATAGRAM_BYTES_MAX, Frame, Link, LinkSecret};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt::set_socket_recv_buffer_size;
use rustix::net::{RecvFlags, recv};

const BUFFER_BYTES: usize = 8 << 20;

pub(crate) struct Peer {
    socket: UdpSocket,
    link: Link,
}

impl Peer {
    pub fn open(fleet: &Fleet, operator: u8, secret: LinkSecret) -> Result<Self> {
        let addresses = || fleet.roster().hosts().iter().map(|host| host.address());
        let local: SocketAddr = match addresses().all(|address| address.is_ipv4()) {
            true if addresses().all(|a| a.ip().is_loopback()) => (Ipv4Addr::LOCALHOST, 0).into(),
            true => (Ipv4Addr::UNSPECIFIED, 0).into(),
            false => (Ipv6Addr::UNSPECIFIED, 0).into(),
        };
        let socket = UdpSocket::bind(local).context("cannot open a UDP socket")?;
        set_socket_recv_buffer_size(&socket, BUFFER_BYTES)?;
        // Answers from before this run are harmless: each has a nonce or a certificate. Refusing
        // them would make every command depend on the clock of the operator's machine.
        let link = Link::new(HostId::of_operator(operator), secret, usize::MAX, Time::ZERO);
        Ok(Self { socket, link })
    }

    /// A packet that cannot be sent is a packet lost, and every caller asks again.
    pub fn send(&mut self, fleet: &Fleet, to: impl IntoIterator<Item = HostId>, message: &Message) {
        let frames = Frame::split(&encode(message));
        for (id, host) in to.into_iter().filter_map(|id| Some((id, fleet.get(id)?))) {
            for frame in &frames {
                let datagram = self.link.seal(wall_clock(), id, host.link(), frame);
                self.socket.send_to(&datagram, host.address()).ok();
            }
        }
    }

    /// The next message, unless `until` comes first.
    pub fn receive(&mut self, fleet: &Fleet, until: Instant) -> Option<(HostId, Message)> {
        let mut buffer = [0; DATAGRAM_BYTES_MAX + 1];
        loop {
            // Not the socket's own timeout, which is rounded up to the kernel's tick.
            let wait = until.checked_duration_since(Instant::now())?.try_into().ok()?;
            poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&wait)).ok();
            if let Ok((length, _)) = recv(&self.socket, &mut buffer, RecvFlags::DONTWAIT)
                && let Ok((from, Some(bytes))) =
                    self.link.open(&mut buffer[..length], |host| Some(fleet.get(host)?.link()))
                && let Some(message) = Message::decode(&bytes)
            {
                match message {
                    Message::Challenge(cookie) => self.send(fleet, [from], &Message::Echo(cookie)),
                    message => return Some((from, message)),
                }
            }
            if let Some((to, notice)) = self.link.take_notice()
                && let Some(host) = fleet.get(to)
            {
                self.socket.send_to(&notice, host.address()).ok();
            }
        }
    }
}
