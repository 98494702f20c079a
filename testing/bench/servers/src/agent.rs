//! Stands in for a host's agent, so that a server can be given signatures for which nobody has an exploit.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::Result;
use cordon_native::Table;
use cordon_native::link::{self, ToAgent, ToSidecar};

pub struct Agent(UnixStream);

impl Agent {
    /// Takes the sidecar's greeting.
    pub fn new(stream: UnixStream) -> Result<Self> {
        let mut agent = Self(stream);
        agent.read_frame()?;
        Ok(agent)
    }

    /// Returns once the sidecar has put the table in force.
    pub fn send(&mut self, table: &Table) -> Result<()> {
        self.0
            .write_all(&link::frame(&ToSidecar::Table { table: table.clone(), chosen: false }))?;
        loop {
            if let ToAgent::Armed(armed) = link::parse(&self.read_frame()?)?
                && armed.signatures as usize == table.certified.len()
            {
                return Ok(());
            }
        }
    }

    /// Reads all that the sidecar has sent since the last table.
    pub fn has_heard_of_slowing(&mut self) -> Result<bool> {
        let mut has_heard = false;
        while rustix::io::ioctl_fionread(&self.0)? > 0 {
            has_heard |= matches!(link::parse(&self.read_frame()?)?, ToAgent::Slowed(Some(_)));
        }
        Ok(has_heard)
    }

    fn read_frame(&mut self) -> Result<Vec<u8>> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut body)?;
        Ok(body)
    }
}
