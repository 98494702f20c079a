//! Which hosts run on which machine, at which address, in which folder.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cordon_control_block::wan;

use crate::history::HostId;

/// Hosts take consecutive ports from here. They stay below 16384, which some networks require and
/// which avoids the kernel's ephemeral ports.
const FIRST_PORT: u32 = 4000;
const HOSTS_PER_ADDRESS: u32 = 16384 - FIRST_PORT;

/// The longest folder in which a host's sockets still fit a `sockaddr_un`.
const SOCKET_FOLDER_BYTES_MAX: usize = 88;

pub struct Layout {
    pub hosts: u32,
    pub place: u32,
    pub dir: PathBuf,
    addresses: Addresses,
}

enum Addresses {
    /// 127.a.b.x, so that fleets can run side by side. The socket keeps other labs away until the hosts are up.
    Loopback {
        network: [u8; 2],
        _claim: UdpSocket,
    },
    Machines(Vec<Ipv4Addr>),
}

impl Addresses {
    /// Begins at a network that the folder's name picks, and takes the first that no other lab has.
    fn free_loopback(dir: &Path, hosts: u32) -> Result<Self> {
        let [a, first, ..] = *fingerprint(dir).as_bytes();
        for step in 0..=u8::MAX {
            let network @ [a, b] = [1 + a % 254, first.wrapping_add(step)];
            let bind = |port| UdpSocket::bind((Ipv4Addr::new(127, a, b, 1), port as u16));
            let mut ports = FIRST_PORT..FIRST_PORT + hosts.min(HOSTS_PER_ADDRESS);
            let claim = bind(FIRST_PORT - 1);
            match claim.and_then(|it| ports.try_for_each(|port| bind(port).map(drop)).map(|()| it))
            {
                Ok(_claim) => return Ok(Self::Loopback { network, _claim }),
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                Err(error) => return Err(error).context("cannot use a loopback address"),
            }
        }
        bail!("another program holds one of the UDP ports from {} on", FIRST_PORT - 1)
    }
}

impl Layout {
    /// With no `machines`, the whole fleet is on this one. Makes `dir`.
    pub fn new(dir: &Path, hosts: u32, machines: Vec<Ipv4Addr>, place: u32) -> Result<Self> {
        std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let addresses = if machines.is_empty() {
            Addresses::free_loopback(&dir, hosts)?
        } else {
            let count = machines.len() as u32;
            ensure!(count <= hosts, "there are more machines than hosts");
            ensure!(
                hosts.div_ceil(count) <= HOSTS_PER_ADDRESS,
                "a machine has ports for {HOSTS_PER_ADDRESS} hosts: give more machines"
            );
            Addresses::Machines(machines)
        };
        Ok(Self { hosts, place, dir, addresses })
    }

    pub fn machines(&self) -> u32 {
        match &self.addresses {
            Addresses::Loopback { .. } => 1,
            Addresses::Machines(machines) => machines.len() as u32,
        }
    }

    pub fn hosts_at(&self, place: u32) -> Range<HostId> {
        wan::hosts_of(place, self.hosts, self.machines())
    }

    pub fn local(&self) -> Range<HostId> {
        self.hosts_at(self.place)
    }

    pub fn only_local(&self, hosts: &[HostId]) -> Vec<HostId> {
        let local = self.local();
        hosts.iter().copied().filter(|host| local.contains(host)).collect()
    }

    pub fn address(&self, host: HostId) -> SocketAddrV4 {
        let (ip, slot) = match &self.addresses {
            Addresses::Loopback { network: [a, b], .. } => {
                let last = 1 + (host / HOSTS_PER_ADDRESS) as u8;
                (Ipv4Addr::new(127, *a, *b, last), host % HOSTS_PER_ADDRESS)
            }
            Addresses::Machines(machines) => {
                let place = wan::part_of(host, self.hosts, self.machines());
                (machines[place as usize], host - self.hosts_at(place).start)
            }
        };
        SocketAddrV4::new(ip, (FIRST_PORT + slot) as u16)
    }

    /// Holds the host's keys and configuration, and its `data`.
    pub fn home(&self, host: HostId) -> PathBuf {
        homes(&self.dir).join(host.to_string())
    }

    pub fn config(&self, host: HostId) -> PathBuf {
        self.home(host).join("agent.toml")
    }

    /// Each host has its own log file, because hosts would queue for the lock of a shared one.
    pub fn log(&self, host: HostId) -> PathBuf {
        self.home(host).join("agent.log")
    }

    pub fn data(&self, host: HostId) -> PathBuf {
        self.home(host).join("data")
    }

    /// Holds what the machine's hosts share: the roster, the modules and their unpacked copies.
    pub fn shared(&self) -> PathBuf {
        self.dir.join("shared")
    }

    pub fn operator(&self) -> PathBuf {
        self.dir.join("operator.toml")
    }
}

pub fn homes(dir: &Path) -> PathBuf {
    dir.join("hosts")
}

/// Where the API sockets of the fleet in `dir` are.
pub fn sockets(dir: &Path) -> PathBuf {
    let inside = dir.join("sockets");
    if inside.as_os_str().len() <= SOCKET_FOLDER_BYTES_MAX {
        return inside;
    }
    Path::new("/tmp").join(format!("cordon-{}", &fingerprint(dir).to_hex()[..16]))
}

fn fingerprint(dir: &Path) -> blake3::Hash {
    blake3::hash(dir.as_os_str().as_encoded_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labs_whose_folders_pick_one_network_get_different_ones() {
        let folder = tempfile::tempdir().unwrap();
        let layout = || Layout::new(folder.path(), 8, Vec::new(), 0).unwrap();
        let (starting, up) = (layout(), layout());
        assert_ne!(starting.address(7), up.address(7));

        // `lab up` ends, and leaves only its hosts.
        let host = UdpSocket::bind(up.address(7)).unwrap();
        drop(up);
        assert_ne!(host.local_addr().unwrap(), layout().address(7).into());
    }
}
