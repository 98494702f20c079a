//! Runs inside a host, and notes how each outbreak's signature arrived there.
//!
//! On the path from the socket to the guard, this costs one timestamp for each packet and one read
//! of the scheduler's statistics for each outbreak. The notes are written to the lab's table only
//! after the host has enforced the signature and passed it on.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use cordon_control_block::{Arrival, Arrivals, Packet};
use cordon_host::{Action, Host, Input, Message, Protocol, gossip};
use cordon_ledger::{Sequence, Signature, Time};
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;

use crate::wall_us;

/// Shared by the host's wire, which sees the packets, and its protocol, which sees their effect.
#[derive(Clone)]
pub struct Trace(Arc<Mutex<Notes>>);

struct Notes {
    me: u32,
    table: Arrivals,
    /// The scheduler's statistics for the process's first thread, which runs the engine.
    schedstat: Option<File>,
    last_packet: Option<Packet>,
    /// Arrivals by their column in the table. They are written at the end of each turn of the
    /// engine.
    unwritten: Vec<(usize, Arrival)>,
}

impl Trace {
    pub fn new(me: u32, table: Arrivals) -> Self {
        let schedstat = File::open("/proc/self/schedstat").ok();
        let notes = Notes { me, table, schedstat, last_packet: None, unwritten: Vec::new() };
        Self(Arc::new(Mutex::new(notes)))
    }

    pub fn wrap(self, inner: Box<dyn Protocol>) -> Box<dyn Protocol> {
        Box::new(Traced { inner, trace: self, first_copy: FirstCopy::default() })
    }

    /// Reads a datagram, with the time at which the kernel received it.
    pub fn receive(
        &self,
        socket: BorrowedFd,
        buffer: &mut [u8],
    ) -> io::Result<(usize, SocketAddr)> {
        let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], [0; 64]);
        let (fd, flags) = (socket.as_raw_fd(), MsgFlags::empty());
        let message = recvmsg::<SockaddrStorage>(fd, &mut buffers, Some(&mut control), flags)?;
        let received_us = message.cmsgs()?.find_map(|control| match control {
            ControlMessageOwned::ScmTimestamp(time) => Some(time.num_microseconds() as u64),
            _ => None,
        });
        if received_us.is_none() {
            // This is the socket's first packet. If the kernel refuses, the times stay unknown.
            let _ = setsockopt(&socket, sockopt::ReceiveTimestamp, &true);
        }
        self.0.lock().last_packet =
            received_us.map(|received_us| Packet { received_us, read_us: wall_us() as u64 });
        let source = message.address.and_then(|address| {
            let v4 = address.as_sockaddr_in().map(|&v4| v4.into());
            v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))
        });
        Ok((message.bytes, source.ok_or(io::ErrorKind::InvalidData)?))
    }

    /// Writes the notes to the table. Call it after the engine has carried out the protocol's
    /// actions.
    pub fn write(&self) {
        let Notes { me, table, unwritten, .. } = &mut *self.0.lock();
        for (column, arrival) in unwritten.drain(..) {
            table.set(*me, column, Arrival { enforced_us: wall_us() as u64, ..arrival });
        }
    }
}

struct Traced {
    inner: Box<dyn Protocol>,
    trace: Trace,
    first_copy: FirstCopy,
}

/// The first packet that brought the newest certificate. A host reads its whole socket before it
/// checks a certificate, so this is seldom the packet that it read last.
#[derive(Default)]
struct FirstCopy {
    sequence: Sequence,
    packet: Option<Packet>,
}

impl FirstCopy {
    fn on_copy(&mut self, sequence: Sequence, packet: Option<Packet>) {
        if sequence > self.sequence {
            *self = Self { sequence, packet };
        }
    }

    /// The packet that brought the certificate that the host has just accepted, if it is known. Any
    /// higher sequence number that was seen before must have been forged, and is forgotten.
    fn take(&mut self, sequence: Sequence) -> Option<Packet> {
        let first = std::mem::take(self);
        first.packet.filter(|_| sequence == first.sequence)
    }

    /// A certificate that follows its voucher enforces nothing, and must not date the next signature.
    fn on_accepted(&mut self, sequence: Sequence) {
        self.packet.take_if(|_| self.sequence <= sequence);
    }
}

impl Traced {
    fn note(&self, signature: Signature, packet: Option<Packet>) -> Option<()> {
        let notes = &mut *self.trace.0.lock();
        let build = self.host().chain().services().build(signature.build)?;
        let column = notes.table.column(&build.module.name, &signature.bug)?;
        // The block of a signature that is enforced already is no arrival.
        notes.table.get(notes.me, column).is_none().then_some(())?;
        let core_wait_us = notes.schedstat.as_ref().and_then(core_wait_us);
        let arrival = Arrival { enforced_us: 0, packet, core_wait_us };
        notes.unwritten.push((column, arrival));
        Some(())
    }
}

impl Protocol for Traced {
    fn step(&mut self, now: Time, input: Input, out: &mut Vec<Action>) {
        let mut packet = None;
        if let Input::Message { from, message } = &input {
            packet = self.trace.0.lock().last_packet;
            if let Message::Gossip(gossip::Message::Certificate(certificate)) = message
                && self.host().is_news(*from, message)
            {
                self.first_copy.on_copy(certificate.sequence(), packet);
            }
        }
        let before = out.len();
        self.inner.step(now, input, out);
        for action in &out[before..] {
            match action {
                Action::Enforce(signatures) => {
                    let sequence = self.host().context().sequence();
                    // A voucher is checked in the step that brings it.
                    let packet = self.first_copy.take(sequence).or(packet);
                    signatures.iter().for_each(|&signature| _ = self.note(signature, packet));
                }
                Action::Install(installed) => {
                    installed.block.batch.signatures().for_each(|it| _ = self.note(it, packet));
                }
                _ => {}
            }
        }
        self.first_copy.on_accepted(self.inner.host().context().sequence());
    }

    fn next_tick(&self) -> Time {
        self.inner.next_tick()
    }

    fn host(&self) -> &Host {
        self.inner.host()
    }
}

/// How long a thread has been ready to run and has not had a core, from its `schedstat` file.
pub fn core_wait_us(schedstat: &File) -> Option<u64> {
    let mut text = [0; 64];
    let length = schedstat.read_at(&mut text, 0).ok()?;
    let nanoseconds = std::str::from_utf8(&text[..length]).ok()?.split_whitespace().nth(1)?;
    Some(nanoseconds.parse::<u64>().ok()? / 1000)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_dated_by_its_first_copy() {
        let packet = |at| Some(Packet { received_us: at, read_us: 10 });
        let (older, mut first_copy) = (Sequence::default().next(), FirstCopy::default());
        for (sequence, at) in [(older, 1), (older.next(), 2), (older, 3), (older.next(), 4)] {
            first_copy.on_copy(sequence, packet(at));
        }
        assert_eq!(first_copy.take(older.next()), packet(2));
        assert_eq!(first_copy.take(older.next().next()), None, "a member made that one itself");
    }

    #[test]
    fn a_certificate_that_enforced_nothing_dates_no_later_voucher() {
        let (first, packet) = (Sequence::default().next(), Packet { received_us: 1, read_us: 2 });
        for (accepted, expected) in [(Sequence::default(), Some(packet)), (first, None)] {
            let mut first_copy = FirstCopy::default();
            first_copy.on_copy(first, Some(packet));
            first_copy.on_accepted(accepted);
            assert_eq!(first_copy.take(first), expected);
        }
    }
}
