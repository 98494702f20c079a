//! Drops the datagrams that have waited too long in a socket. [`cordon_host::QueueMeter`] says when, and why.

use std::os::fd::AsRawFd;

use cordon_ledger::Time;
use mio::net::UdpSocket;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use nix::sys::time::{TimeVal, TimeValLike};

use crate::limits::STALE_DATAGRAMS_PER_TURN;

/// A message is spread evenly over its shards, so those of several groups lack under a thirtieth.
const FULL_BYTES_MIN: usize = cordon_link::DATAGRAM_BYTES_MAX * 29 / 30;

/// Drops the datagrams that the kernel received before `date`. Returns how many there were.
/// It stops at a full one, which may be a shard of a large message. Nothing supersedes those.
pub(super) fn drop_before(socket: &UdpSocket, date: Time) -> usize {
    let drops_one = |_: &usize| {
        next_arrival(socket).is_some_and(|at| at < date) && socket.recv_from(&mut []).is_ok()
    };
    (0..STALE_DATAGRAMS_PER_TURN).take_while(drops_one).count()
}

/// When the next datagram came, unless it is full.
fn next_arrival(socket: &UdpSocket) -> Option<Time> {
    let mut control = nix::cmsg_space!(TimeVal);
    let flags = MsgFlags::MSG_PEEK | MsgFlags::MSG_TRUNC;
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut [], Some(&mut control), flags).ok();
    let message = message.filter(|it| it.bytes < FULL_BYTES_MIN)?;
    message.cmsgs().ok()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestamp(at) => {
            Some(Time::from_micros(at.num_microseconds().try_into().ok()?))
        }
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;
    use crate::net::sockets::open;

    #[test]
    fn a_datagram_is_dropped_only_if_it_came_before_the_date() {
        let socket = open(([127, 0, 0, 1], 0).into(), false).unwrap();
        socket.send_to(b"heartbeat", socket.local_addr().unwrap()).unwrap();
        poll(&mut [PollFd::new(&socket, PollFlags::IN)], None).unwrap();
        let arrived = next_arrival(&socket).unwrap();
        assert!(arrived.abs_diff(crate::clock::wall_clock()) < Time::from_secs(86_400));
        assert_eq!(drop_before(&socket, arrived), 0);
        assert_eq!(drop_before(&socket, arrived + Time::from_micros(1)), 1);
        assert_eq!(next_arrival(&socket), None);
    }
}
