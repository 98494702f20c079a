//! The connection to the server, on which a checked request arrives whole or not at all.
//!
//! The start of a harmless request can be an attack, so a client must not be able to have one cut
//! short. Once a request has begun to go out, it is finished even if its connection's task ends. If
//! the server stops reading it, or the proxy is killed, the connection is reset, so that the server
//! sees an error and not the end of a request.

use std::future::pending;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use bytes::{Buf, Bytes};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncBufRead, AsyncWriteExt, BufReader, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::timeout;

use crate::connections::{ConnectionSlot, SlotOwner};
use crate::limits;
use crate::listener::Socket;
use crate::spool::Contents;

pub(crate) struct Upstream {
    pub from: BufReader<OwnedReadHalf>,
    pub to: Sender,
}

pub(crate) struct Sender {
    /// `None` only while this is being dropped.
    half: Option<OwnedWriteHalf>,
    state: State,
    owner: SlotOwner,
}

enum State {
    Idle,
    Sending(Unsent),
    /// A request could not be finished, so the connection must end in a reset.
    Broken,
}

/// The part of a request that the kernel has yet to be given.
struct Unsent {
    piece: Bytes,
    rest: Contents,
}

impl Upstream {
    pub async fn connect(address: SocketAddr, slot: &ConnectionSlot) -> io::Result<Self> {
        let stream = TcpStream::connect(address).await?;
        // The socket is then writable only when it has sent all that it was given.
        SockRef::from(&stream).set_tcp_notsent_lowat(1)?;
        let Socket { from, to } = Socket::new(stream);
        Ok(Self { from, to: Sender { half: Some(to), state: State::Idle, owner: slot.owner() } })
    }
}

impl Sender {
    /// Sends a checked request. If this is cancelled, the request is still finished, by
    /// [`Sender::finish`] or when the sender is dropped.
    pub async fn send(&mut self, request: Contents) -> io::Result<()> {
        self.finish().await?;
        SockRef::from(self.half().as_ref()).set_linger(Some(Duration::ZERO))?;
        self.state = State::Sending(Unsent { piece: Bytes::new(), rest: request });
        self.finish().await
    }

    /// Sends the rest of a request whose `send` was cancelled.
    pub async fn finish(&mut self) -> io::Result<()> {
        let stream = self.half.as_ref().expect("it is not being dropped").as_ref();
        let sent = match &mut self.state {
            State::Idle => return Ok(()),
            State::Broken => return Err(io::ErrorKind::BrokenPipe.into()),
            State::Sending(unsent) => unsent.send(stream, Duration::MAX).await,
        };
        self.state = if sent.is_ok() { State::Idle } else { State::Broken };
        // The server would wait for the rest, so the proxy must not wait for its reply.
        sent.inspect_err(|_| _ = SockRef::from(stream).shutdown(Shutdown::Read))
    }

    /// Tells the server that no more requests follow.
    pub async fn shutdown(&mut self) {
        if self.finish().await.is_ok() {
            self.half().shutdown().await.ok();
        }
    }

    /// Copies bytes that are not checked, until `from` ends.
    pub async fn copy_unchecked(&mut self, from: &mut (impl AsyncBufRead + Unpin)) {
        tokio::io::copy_buf(from, self.half()).await.ok();
    }

    fn half(&mut self) -> &mut OwnedWriteHalf {
        self.half.as_mut().expect("it is not being dropped")
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let Some(half) = self.half.take() else { return };
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Idle => {}
            State::Broken => drop(NoFin(Some(half))),
            State::Sending(unsent) => {
                let slot = self.owner.overdraw(unsent.rest.file_bytes());
                tokio::spawn(finish_alone(NoFin(Some(half)), unsent, slot));
            }
        }
    }
}

/// Closes a connection without first shutting its sending side down, which the server would take
/// for the end of a request.
struct NoFin(Option<OwnedWriteHalf>);

impl Drop for NoFin {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(OwnedWriteHalf::forget);
    }
}

/// Finishes a request whose client has gone. The replies are discarded, because a server may read
/// no further until they have been taken.
async fn finish_alone(half: NoFin, mut unsent: Unsent, _slot: ConnectionSlot) {
    let Some(stream) = half.0.as_ref().map(AsRef::<TcpStream>::as_ref) else { return };
    let discard = async {
        let mut buffer = vec![0; limits::SOCKET_BUFFER_BYTES];
        let mut read = || stream.try_read(&mut buffer);
        while let Ok(1..) = stream.async_io(Interest::READABLE, &mut read).await {}
        pending().await
    };
    tokio::select! {
        never = discard => never,
        _ = unsent.send(stream, limits::SERVER_STALL_TIMEOUT) => {}
    }
}

impl Unsent {
    /// Returns once every byte has left, and the socket may be closed as usual. Until then a close
    /// would lose bytes: the kernel discards them as soon as the server sends anything more.
    async fn send(&mut self, stream: &TcpStream, stall_max: Duration) -> io::Result<()> {
        loop {
            while !self.piece.is_empty() {
                let write = stream.async_io(Interest::WRITABLE, || stream.try_write(&self.piece));
                let written = timeout(stall_max, write).await??;
                self.piece.advance(written);
            }
            let Some(piece) = self.rest.next() else { break };
            self.piece = piece?;
        }
        timeout(stall_max, stream.async_io(Interest::WRITABLE, || all_has_left(stream))).await??;
        SockRef::from(stream).set_linger(None)
    }
}

fn all_has_left(stream: &TcpStream) -> io::Result<()> {
    match poll(&mut [PollFd::new(stream, PollFlags::OUT)], Some(&Timespec::default()))? {
        0 => Err(io::ErrorKind::WouldBlock.into()),
        _ => Ok(()),
    }
}
