//! Answers a server's netlink requests for the machine's interfaces and their addresses, as
//! `getifaddrs` makes them. Every other list is empty, and nothing can be changed.
//!
//! `runtime/replay/interfaces.c` answers the `ioctl`s about the same interfaces.

use std::net::{Ipv4Addr, Ipv6Addr};

use bytes::{Buf, BufMut};
use libc::*;

const HEADER_BYTES: usize = 16;

struct Interface {
    name: &'static [u8],
    hardware: u16,
    flag: c_int,
    scope: u8,
    four: (Ipv4Addr, u8),
    six: (Ipv6Addr, u8),
}

/// With only the first, `getaddrinfo` would deny that the machine has IPv4.
const INTERFACES: [Interface; 2] = [
    Interface {
        name: b"lo\0",
        hardware: ARPHRD_LOOPBACK,
        flag: IFF_LOOPBACK,
        scope: RT_SCOPE_HOST,
        four: (Ipv4Addr::LOCALHOST, 8),
        six: (Ipv6Addr::LOCALHOST, 128),
    },
    Interface {
        name: b"eth0\0",
        hardware: ARPHRD_ETHER,
        flag: IFF_MULTICAST,
        scope: RT_SCOPE_UNIVERSE,
        four: (Ipv4Addr::new(192, 0, 2, 1), 24),
        six: (Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1), 64),
    },
];

/// Returns one datagram. It is empty if the request is cut short.
pub fn answer(request: &[u8]) -> Vec<u8> {
    let Some(mut fields) = request.get(4..=HEADER_BYTES) else { return Vec::new() };
    let (kind, flags) = (fields.get_u16_le(), c_int::from(fields.get_u16_le()));
    let (sequence, _sender) = (fields.get_u32_le(), fields.get_u32_le());
    let wanted = c_int::from(fields.get_u8());
    let mut reply = Vec::new();
    let mut add = |kind: u16, body: &[u8]| {
        reply.put_u32_le((HEADER_BYTES + body.len()) as u32);
        reply.put_u16_le(kind);
        reply.put_u16_le(NLM_F_MULTI as u16);
        reply.put_u32_le(sequence);
        // The replay library gives every netlink socket the address 0.
        reply.put_u32_le(0);
        reply.put_slice(body);
    };
    if flags & NLM_F_ROOT == 0 {
        add(NLMSG_ERROR as u16, &[&(-EPERM).to_le_bytes(), &request[..HEADER_BYTES]].concat());
        return reply;
    }
    for (index, interface) in (1..).zip(&INTERFACES) {
        if kind == RTM_GETLINK {
            add(RTM_NEWLINK, &interface.link(index));
        }
        for family in [AF_INET, AF_INET6] {
            if kind == RTM_GETADDR && [AF_UNSPEC, family].contains(&wanted) {
                add(RTM_NEWADDR, &interface.address(index, family));
            }
        }
    }
    add(NLMSG_DONE as u16, &[0; 4]);
    reply
}

impl Interface {
    /// A `struct ifinfomsg`, and its attributes.
    fn link(&self, index: u32) -> Vec<u8> {
        let mut body = vec![0, 0];
        body.put_u16_le(self.hardware);
        body.put_u32_le(index);
        body.put_i32_le(IFF_UP | IFF_RUNNING | self.flag);
        body.put_u32_le(0);
        put_attribute(&mut body, IFLA_IFNAME, self.name);
        put_attribute(&mut body, IFLA_ADDRESS, &[2, 0, 0, 0, 0, index as u8]);
        body
    }

    /// A `struct ifaddrmsg`, and its attributes.
    fn address(&self, index: u32, family: c_int) -> Vec<u8> {
        let (address, prefix) = match family {
            AF_INET => (&self.four.0.octets()[..], self.four.1),
            _ => (&self.six.0.octets()[..], self.six.1),
        };
        let mut body = vec![family as u8, prefix, IFA_F_PERMANENT as u8, self.scope];
        body.put_u32_le(index);
        put_attribute(&mut body, IFA_ADDRESS, address);
        if family == AF_INET {
            put_attribute(&mut body, IFA_LOCAL, address);
            put_attribute(&mut body, IFA_LABEL, self.name);
        }
        body
    }
}

fn put_attribute(body: &mut Vec<u8>, kind: u16, value: &[u8]) {
    body.put_u16_le(4 + value.len() as u16);
    body.put_u16_le(kind);
    body.put_slice(value);
    body.resize(body.len().next_multiple_of(4), 0);
}
