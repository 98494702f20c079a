//! The `[worker]` of a `service.toml`: what a master hands to a program that it starts. That program is replayed alone.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::Deserialize;

use crate::rehearsal::BackEnd;

/// These match the replay library's `inherited.c`.
const LIST_BYTES_MAX: usize = 32 << 10;
const ITEM_ALIGNMENT: usize = 8;
const DESCRIPTORS: u16 = 256;

pub(super) const NONBLOCKING: &str = ", nonblocking";
const KINDS: &str = "`listener ADDRESS`, `client ADDRESS`, `datagrams ADDRESS`, `socket`, `pipe in` or `pipe out`, \
    where ADDRESS is like 0.0.0.0:25, or for a stream is `unix`. `, nonblocking` may follow";

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Worker {
    #[serde(default)]
    descriptors: BTreeMap<String, String>,
    #[serde(default)]
    environment: BTreeMap<String, String>,
    /// It is started as root, even if it would start as anyone.
    #[serde(default)]
    pub root: bool,
    /// The file with a [`Rehearsal`](crate::rehearsal::Rehearsal) of its back ends.
    pub back_ends: Option<String>,
}

impl Worker {
    /// What the replay library reads. Listeners are numbered in the order of their descriptors, as a recorder does.
    pub(super) fn list(&self, back_ends: &[BackEnd]) -> Result<Vec<u8>, String> {
        let mut descriptors = BTreeMap::new();
        for (name, kind) in &self.descriptors {
            let number = name.parse().ok().filter(|it| *it < DESCRIPTORS);
            let number = number.ok_or(format!("descriptor {name} must be under {DESCRIPTORS}"))?;
            let (kind, is_nonblocking) =
                kind.strip_suffix(NONBLOCKING).map_or((&**kind, false), |it| (it, true));
            let parsed = parse(kind).ok_or(format!("descriptor {name} must be {KINDS}"))?;
            descriptors.insert(number, (parsed.0, parsed.1, is_nonblocking));
        }
        let has = |kinds: &[u8]| descriptors.values().any(|it| kinds.contains(&it.0));
        if has(b"c") && has(b"ld") {
            return Err("a worker with a `client` needs no listener".into());
        }
        let mut items = Vec::from_iter(
            descriptors.iter().map(|(at, it)| item([it.0, it.2.into()], *at, &it.1)),
        );
        for (name, value) in &self.environment {
            if name.is_empty() || name.contains(['=', '\0']) || value.contains('\0') {
                return Err(format!("{name:?} cannot be set in an environment"));
            }
            items.push(item([b'e', 0], 0, format!("{name}={value}\0").as_bytes()));
        }
        for (nth, back_end) in (0..).zip(back_ends) {
            items.push(item([b'b', 0], nth, format!("{}\0", back_end.address).as_bytes()));
        }
        let list = Some(items.concat()).filter(|it| it.len() <= LIST_BYTES_MAX);
        list.ok_or("the worker's `environment` is too large".into())
    }
}

/// The second byte of `kind` says whether the descriptor is nonblocking.
fn item(kind: [u8; 2], descriptor: u16, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_le_bytes();
    let mut item = [&kind[..], &descriptor.to_le_bytes(), &length, payload].concat();
    item.resize(item.len().next_multiple_of(ITEM_ALIGNMENT), 0);
    item
}

/// Returns a descriptor's kind and its address.
fn parse(text: &str) -> Option<(u8, Vec<u8>)> {
    Some(match text.split_once(' ').unwrap_or((text, "")) {
        ("socket", "") => (b's', Vec::new()),
        ("pipe", "in") => (b'i', Vec::new()),
        ("pipe", "out") => (b'o', Vec::new()),
        (kind @ ("listener" | "client"), "unix") => (kind.as_bytes()[0], Vec::new()),
        (kind @ ("listener" | "client" | "datagrams"), address) => {
            (kind.as_bytes()[0], socket_address(address.parse().ok()?))
        }
        _ => return None,
    })
}

fn socket_address(address: SocketAddr) -> Vec<u8> {
    let (family, host) = match address {
        SocketAddr::V4(it) => (libc::AF_INET, [&it.ip().octets()[..], &[0; 8]].concat()),
        SocketAddr::V6(it) => (libc::AF_INET6, [&[0; 4][..], &it.ip().octets(), &[0; 4]].concat()),
    };
    [&(family as u16).to_le_bytes()[..], &address.port().to_be_bytes(), &host].concat()
}
