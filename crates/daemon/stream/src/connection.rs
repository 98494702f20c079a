//! A QUIC connection with one two-way stream, driven by the thread that reads and writes it.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{
    AckFrequencyConfig, ConnectionHandle, DatagramEvent, Dir, Endpoint, EndpointConfig, Event,
    ReadError, ServerConfig, Side, StreamId, TransportConfig, WriteError,
};

use crate::controller::ShortQueues;
use crate::limits::{IDLE_MAX, READ_BYTES, WINDOW_BYTES_MAX};
use crate::{Path, Ticket};

/// A turn takes in no more batches than this, so that a flood cannot keep the thread from its deadlines.
const BATCHES_PER_TURN: usize = 16;

pub(crate) struct Connection {
    path: Path,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    quic: quinn_proto::Connection,
    buffer: Vec<u8>,
    /// Reads and writes fail after this time, however lively the peer is.
    pub deadline: Instant,
}

fn transport() -> Arc<TransportConfig> {
    let (mut config, mut acks) = (TransportConfig::default(), AckFrequencyConfig::default());
    // The controller would take an acknowledgement that is put off for a queue.
    acks.max_ack_delay(Some(Duration::from_millis(1)));
    config
        .congestion_controller_factory(Arc::new(ShortQueues))
        .ack_frequency_config(Some(acks))
        .initial_rtt(Duration::from_millis(100))
        .max_idle_timeout(IDLE_MAX.try_into().ok())
        .keep_alive_interval(Some(IDLE_MAX / 3))
        .max_concurrent_bidi_streams(1u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(None)
        .receive_window(WINDOW_BYTES_MAX.into())
        .stream_receive_window(WINDOW_BYTES_MAX.into());
    config.into()
}

fn endpoint(path: &Path, server: Option<ServerConfig>) -> Endpoint {
    let mut config = EndpointConfig::default();
    // With that bit clear, a packet that strays to a host's main socket would pass for discovery.
    config.grease_quic_bit(false);
    Endpoint::new(config.into(), server.map(Arc::new), path.can_probe(), None)
}

/// The receiver opens the only stream.
fn stream_id() -> StreamId {
    StreamId::new(Side::Server, Dir::Bi, 0)
}

impl Connection {
    /// Returns once the receiver has asked for something.
    pub fn dial(path: Path, ticket: Ticket) -> io::Result<Self> {
        let (mut endpoint, mut config) = (endpoint(&path, None), ticket.for_holder()?);
        config.transport_config(transport());
        let made = endpoint.connect(Instant::now(), config, path.peer, "cordon");
        let mut connection = Self::new(path, endpoint, made.map_err(io::Error::other)?);
        connection.until(|it| Ok(it.streams().accept(Dir::Bi)))?;
        Ok(connection)
    }

    /// Returns once the holder has proved that it has the ticket.
    pub fn accept(path: Path, ticket: Ticket, dial: &[u8]) -> io::Result<Self> {
        let mut config = ticket.for_receiver()?;
        config.transport_config(transport()).migration(false);
        let (mut endpoint, now, reply) =
            (endpoint(&path, Some(config)), Instant::now(), &mut Vec::new());
        let Some(DatagramEvent::NewConnection(incoming)) =
            endpoint.handle(now, path.peer, None, None, dial.into(), reply)
        else {
            return Err(io::Error::other("it is not the start of a connection"));
        };
        let made = endpoint.accept(incoming, now, reply, None).map_err(|it| it.cause)?;
        endpoint.set_server_config(None);
        let mut connection = Self::new(path, endpoint, made);
        connection.until(|it| Ok(it.streams().open(Dir::Bi)))?;
        Ok(connection)
    }

    fn new(
        path: Path,
        endpoint: Endpoint,
        made: (ConnectionHandle, quinn_proto::Connection),
    ) -> Self {
        let ((handle, quic), deadline) = (made, Instant::now() + IDLE_MAX);
        Self { path, endpoint, handle, quic, buffer: Vec::new(), deadline }
    }

    pub fn read_exact(&mut self, mut into: &mut [u8]) -> io::Result<()> {
        self.until(|quic| {
            let mut stream = quic.recv_stream(stream_id());
            let mut chunks = stream.read(true).map_err(io::Error::other)?;
            while !into.is_empty() {
                match chunks.next(into.len()) {
                    Ok(Some(chunk)) => _ = io::Write::write(&mut into, &chunk.bytes)?,
                    Ok(None) => return Err(ErrorKind::UnexpectedEof.into()),
                    Err(ReadError::Blocked) => return Ok(None),
                    Err(error) => return Err(io::Error::other(error)),
                }
            }
            Ok(Some(()))
        })
    }

    pub fn write_all(&mut self, bytes: Bytes) -> io::Result<()> {
        let mut left = [bytes];
        self.until(|quic| {
            // What is written stays in memory until it is acknowledged, so little is written ahead.
            quic.set_send_window(quic.congestion_state().window() + 2 * u64::from(READ_BYTES));
            match quic.send_stream(stream_id()).write_chunks(&mut left) {
                Ok(written) => Ok((written.chunks == 1).then_some(())),
                Err(WriteError::Blocked) => Ok(None),
                Err(error) => Err(io::Error::other(error)),
            }
        })
    }

    /// Keeps the connection going for up to this long, while its thread has nothing to read or write.
    pub fn idle(&mut self, within: Duration) -> io::Result<()> {
        let now = Instant::now();
        if now >= self.deadline {
            return Err(ErrorKind::TimedOut.into());
        }
        self.transmit()?;
        let due = self.quic.poll_timeout().unwrap_or(self.deadline);
        self.path.wait(due.min(self.deadline).min(now + within))?;
        self.take_in();
        self.transmit()
    }

    /// Calls `attempt` until it gives a result.
    fn until<T>(
        &mut self,
        mut attempt: impl FnMut(&mut quinn_proto::Connection) -> io::Result<Option<T>>,
    ) -> io::Result<T> {
        loop {
            if !self.quic.is_handshaking()
                && let Some(result) = attempt(&mut self.quic)?
            {
                return Ok(result);
            }
            if self.quic.is_closed() {
                return Err(self.why_closed());
            }
            self.idle(IDLE_MAX)?;
        }
    }

    fn why_closed(&mut self) -> io::Error {
        let reason = std::iter::from_fn(|| self.quic.poll()).find_map(|event| match event {
            Event::ConnectionLost { reason } => Some(reason.into()),
            _ => None,
        });
        reason.unwrap_or_else(|| ErrorKind::ConnectionAborted.into())
    }

    pub fn is_closed(&self) -> bool {
        self.quic.is_closed()
    }

    fn take_in(&mut self) {
        for _ in 0..BATCHES_PER_TURN {
            let Some((mut batch, size)) = self.path.receive() else { break };
            let now = Instant::now();
            while !batch.is_empty() {
                let (datagram, peer) = (batch.split_to(size.min(batch.len())), self.path.peer);
                self.buffer.clear();
                if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                    self.endpoint.handle(now, peer, None, None, datagram, &mut self.buffer)
                {
                    self.quic.handle_event(event);
                }
            }
        }
        self.quic.handle_timeout(Instant::now());
        while let Some(event) = self.quic.poll_endpoint_events() {
            let answer = self.endpoint.handle_event(self.handle, event);
            answer.into_iter().for_each(|it| self.quic.handle_event(it));
        }
        // Nothing waits for these events, which would otherwise pile up.
        while !self.quic.is_closed() && self.quic.poll().is_some() {}
    }

    fn transmit(&mut self) -> io::Result<()> {
        loop {
            self.buffer.clear();
            let (now, most) = (Instant::now(), self.path.batch_max());
            let Some(batch) = self.quic.poll_transmit(now, most, &mut self.buffer) else {
                return Ok(());
            };
            self.path.send(&self.buffer[..batch.size], batch.segment_size.unwrap_or(batch.size))?;
        }
    }
}

/// A peer that misses this notice finds out by the silence.
impl Drop for Connection {
    fn drop(&mut self) {
        self.quic.close(Instant::now(), 0u8.into(), Bytes::new());
        _ = self.transmit().and_then(|()| self.path.drain());
    }
}
