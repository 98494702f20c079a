//! The sizes of a UDP socket's buffers.
//!
//! Linux silently grants no more than `net.core.rmem_max` and `net.core.wmem_max`, which are often
//! 208 KiB. That holds under 200 datagrams, so a burst would be lost with no sign of the cause.

use std::io;
use std::os::fd::AsFd;
use std::sync::Once;

use nix::sys::socket::{getsockopt, setsockopt, sockopt};

use crate::limits::SOCKET_BUFFER_BYTES;

/// Asks for `bytes` in each direction. Returns what was granted for receiving, and for sending.
pub fn enlarge_buffers(socket: &impl AsFd, bytes: usize) -> io::Result<[usize; 2]> {
    ask_to_receive(socket, bytes)?;
    setsockopt(socket, sockopt::SndBufForce, &bytes)
        .or_else(|_| setsockopt(socket, sockopt::SndBuf, &bytes))?;
    // The kernel reports twice the size, because it adds as much again for its own records.
    Ok([getsockopt(socket, sockopt::RcvBuf)? / 2, getsockopt(socket, sockopt::SndBuf)? / 2])
}

pub(super) fn ask_to_receive(socket: &impl AsFd, bytes: usize) -> nix::Result<()> {
    // The first form ignores the system's limit, and needs `CAP_NET_ADMIN`.
    setsockopt(socket, sockopt::RcvBufForce, &bytes)
        .or_else(|_| setsockopt(socket, sockopt::RcvBuf, &bytes))
}

/// Enlarges the buffers of one of the agent's sockets, and logs the first that gets too little.
pub(super) fn enlarge_or_warn(socket: &impl AsFd) -> io::Result<()> {
    static WARNING: Once = Once::new();
    if let Some(advice) = shortfall(enlarge_buffers(socket, SOCKET_BUFFER_BYTES)?) {
        WARNING.call_once(|| tracing::warn!("{advice}"));
    }
    Ok(())
}

fn shortfall(granted @ [receive, send]: [usize; 2]) -> Option<String> {
    let short = ["rmem_max", "wmem_max"].into_iter().zip(granted);
    let short = short.filter(|(_, granted)| *granted < SOCKET_BUFFER_BYTES);
    let settings =
        String::from_iter(short.map(|it| format!(" net.core.{}={SOCKET_BUFFER_BYTES}", it.0)));
    (!settings.is_empty()).then(|| {
        format!(
            "the kernel granted socket buffers of {receive} bytes to receive and {send} to send, so \
             bursts may be lost; run `sysctl{settings}`, and restart the agent"
        )
    })
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn a_size_over_the_systems_limit_is_granted_only_with_the_privilege() {
        let socket = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let (plain, wanted) = (socket(), 1 << 29);
        setsockopt(&plain, sockopt::RcvBuf, &wanted).unwrap();
        let limit = getsockopt(&plain, sockopt::RcvBuf).unwrap() / 2;
        let is_privileged = setsockopt(&plain, sockopt::RcvBufForce, &wanted).is_ok();
        let [granted, _] = enlarge_buffers(&socket(), wanted).unwrap();
        assert_eq!(granted, if is_privileged { wanted } else { limit });
        assert_eq!(enlarge_buffers(&socket(), 50_000).unwrap(), [50_000; 2]);
    }

    #[test]
    fn the_advice_names_only_the_settings_that_are_too_low() {
        assert_eq!(shortfall([SOCKET_BUFFER_BYTES; 2]), None);
        let advice = shortfall([212_992, SOCKET_BUFFER_BYTES]).unwrap();
        assert!(advice.contains("`sysctl net.core.rmem_max=4194304`"), "{advice}");
    }
}
