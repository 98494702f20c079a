//! A stream's own socket, which is connected to its peer.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, poll};

use crate::limits::IDLE_MAX;

/// Gives the delay for the next datagram, or `None` if that is to be lost. Only the lab has one.
pub type Conditions = Box<dyn FnMut() -> Option<Duration> + Send>;

/// The kernel joins datagrams that arrive together, up to this size.
const BATCH_BYTES: usize = 64 << 10;

pub struct Path {
    socket: UdpSocket,
    state: UdpSocketState,
    pub(crate) peer: SocketAddr,
    buffer: Vec<u8>,
    conditions: Option<Conditions>,
    /// The batches that the conditions have delayed, each with the size of its datagrams. The window bounds them.
    delayed: VecDeque<(Instant, Vec<u8>, usize)>,
}

impl Path {
    pub fn new(socket: UdpSocket, conditions: Option<Conditions>) -> io::Result<Self> {
        let (state, peer) = (UdpSocketState::new((&socket).into())?, socket.peer_addr()?);
        let (buffer, delayed) = (vec![0; BATCH_BYTES], VecDeque::new());
        Ok(Self { socket, state, peer, buffer, conditions, delayed })
    }

    /// Whether a datagram that is too large is lost, so that QUIC can find out how large they may be.
    pub(crate) fn can_probe(&self) -> bool {
        !self.state.may_fragment()
    }

    pub(crate) fn batch_max(&self) -> usize {
        self.state.max_gso_segments().min(BATCH_BYTES / 1500)
    }

    /// Sends datagrams of this `size`, of which the last may be shorter.
    pub(crate) fn send(&mut self, batch: &[u8], size: usize) -> io::Result<()> {
        let Some(conditions) = &mut self.conditions else { return self.transmit(batch, size) };
        let mut delay = Duration::ZERO;
        let kept = batch.chunks(size).filter(|_| conditions().map(|it| delay = it).is_some());
        let kept = Vec::from_iter(kept).concat();
        self.delayed.extend((!kept.is_empty()).then(|| (Instant::now() + delay, kept, size)));
        self.release()
    }

    fn release(&mut self) -> io::Result<()> {
        while let Some((_, batch, size)) = self.delayed.pop_front_if(|it| it.0 <= Instant::now()) {
            self.transmit(&batch, size)?;
        }
        Ok(())
    }

    fn transmit(&self, contents: &[u8], size: usize) -> io::Result<()> {
        let (destination, segment_size) = (self.peer, Some(size).filter(|&it| it < contents.len()));
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        // Any other error than a full buffer counts as a loss.
        let is_full = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
        while self.state.try_send((&self.socket).into(), &transmit).is_err_and(is_full) {
            if !self.is_ready(PollFlags::OUT, IDLE_MAX) {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }

    /// The next datagrams that have arrived together, and the size of each.
    pub(crate) fn receive(&mut self) -> Option<(BytesMut, usize)> {
        let (buffer, mut meta) = (IoSliceMut::new(&mut self.buffer), [RecvMeta::default()]);
        self.state.recv((&self.socket).into(), &mut [buffer], &mut meta).ok()?;
        Some((self.buffer[..meta[0].len].into(), meta[0].stride.max(1)))
    }

    /// Returns when a datagram has arrived, or by `until`.
    pub(crate) fn wait(&mut self, until: Instant) -> io::Result<()> {
        let until = self.delayed.front().map_or(until, |it| it.0.min(until));
        self.is_ready(PollFlags::IN, until.saturating_duration_since(Instant::now()));
        self.release()
    }

    /// Sends what is still delayed.
    pub(crate) fn drain(&mut self) -> io::Result<()> {
        while let Some(&(due, ..)) = self.delayed.front() {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            self.release()?;
        }
        Ok(())
    }

    fn is_ready(&self, flags: PollFlags, within: Duration) -> bool {
        poll(&mut [PollFd::new(&self.socket, flags)], within.try_into().ok().as_ref()) != Ok(0)
    }
}
