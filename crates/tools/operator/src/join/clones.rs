//! Tells a host that has moved from a copy of a host that is still running.
//!
//! A machine that was cloned from a host has that host's keys. If it could move the host's record,
//! two machines would answer as one, and `cordon status` would no longer watch the original.

use std::net::{SocketAddr, UdpSocket};
use std::os::unix::net::UnixStream;
use std::time::Instant;

use anyhow::{Result, bail};
use cordon_agent::Config;
use cordon_ledger::HostId;

use crate::client::peer::{Peer, Received};
use crate::limits;

/// Fails if another machine answers as `host` at `old`, which is an address that the host has had.
pub(super) fn ensure_no_twin(
    peer: &mut Peer,
    config: &Config,
    host: HostId,
    old: SocketAddr,
) -> Result<()> {
    // Only this folder's own agent could answer there.
    if UnixStream::connect(&config.api).is_ok() && UdpSocket::bind((old.ip(), 0)).is_ok() {
        return Ok(());
    }
    for _ in 0..limits::THOROUGH_PASSES {
        peer.greet(old);
        let until = Instant::now() + limits::TWIN_REPLY_TIMEOUT;
        while let Some(received) = peer.receive(None, until) {
            if matches!(received, Received::Answer(from, _) if (from.id, from.address) == (host, old))
            {
                bail!(
                    "a host with this folder's keys is running at {old}. If this machine is a copy \
                     of it, stop the agent here, empty the folder, and join under another name. To \
                     move that host, stop its agent first"
                );
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cordon_ledger::Digest;
    use cordon_link::Bootstrap;
    use cordon_link::discovery::{Answer, Question};

    use super::*;
    use crate::client::peer::Socket;
    use crate::testing::OPERATOR;

    /// Whether host 1 may move, if `occupant` answers at its old address.
    fn may_move(occupant: HostId) -> bool {
        let (fleet, old) = (Digest::default(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let address = old.local_addr().unwrap();
        let socket = Socket::towards(address).unwrap();
        let mut peer = Peer::new(socket, OPERATOR.link(), Bootstrap::new(fleet, Vec::new()));
        // The answer is queued in advance, so that no thread's timing matters.
        peer.greet(address);
        let mut query = [0; 2048];
        let (length, source) = old.recv_from(&mut query).unwrap();
        let (nonce, _) = Question::from_datagram(fleet, &query[..length]).unwrap();
        let answer = Answer { id: occupant, link: [0; 32], addresses: Vec::new(), state: None };
        old.send_to(&answer.to_datagram(nonce).unwrap(), source).unwrap();
        ensure_no_twin(&mut peer, &Config::default(), HostId(1), address).is_ok()
    }

    #[test]
    fn a_host_that_still_answers_is_not_moved() {
        assert!(may_move(HostId(2)), "the control: another host has taken the address");
        assert!(!may_move(HostId(1)));
    }
}
