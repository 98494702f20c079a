//! The lab as a client of a real server, over TCP, TLS or UDP.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use crate::inputs::{Recipe, Transport};

/// A message may get no reply, so a client waits only this long before its next.
const NEXT_MESSAGE: Duration = Duration::from_millis(3);
/// Another client waits this long for its turn, because nothing else keeps it from overtaking. A client
/// also stays for this long after its last reply, so that the server does not stop for its leaving.
const QUIET: Duration = Duration::from_millis(30);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub enum Client {
    Stream(Box<dyn Stream>),
    Datagrams(UdpSocket),
}

impl Client {
    pub async fn connect(transport: Transport, port: u16) -> io::Result<Self> {
        let address = (Ipv4Addr::LOCALHOST, port);
        if transport == Transport::Udp {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            return socket.connect(address).await.map(|()| Self::Datagrams(socket));
        }
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Self::Stream(match transport {
            Transport::Tls => Box::new(super::tls::connect(stream).await?),
            _ => Box::new(stream),
        }))
    }

    async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        match self {
            Self::Stream(stream) => stream.write_all(message).await.and(stream.flush().await),
            Self::Datagrams(socket) => socket.send(message).await.map(drop),
        }
    }

    /// Appends the next bytes to `replies`. It fails at the end of a stream.
    async fn receive(&mut self, replies: &mut Vec<u8>) -> io::Result<()> {
        replies.reserve(4096);
        let length = match self {
            Self::Stream(stream) => stream.read_buf(replies).await?,
            Self::Datagrams(socket) => socket.recv_buf(replies).await?,
        };
        if length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// Sends a request, and returns once its reply has begun and has the bytes `ending`.
    pub async fn ask(&mut self, request: &[u8], ending: &[u8]) -> io::Result<()> {
        let mut reply = Vec::new();
        self.send(request).await?;
        loop {
            self.receive(&mut reply).await?;
            if ending.is_empty() || reply.windows(ending.len()).any(|it| it == ending) {
                return Ok(());
            }
        }
    }

    async fn leave(mut self, replies: &mut Vec<u8>) {
        if let Self::Stream(stream) = &mut self {
            // This fails if the server has reset the connection.
            _ = stream.shutdown().await;
            while self.receive(replies).await.is_ok() {}
        }
    }
}

#[derive(Default)]
pub struct Conversation {
    pub replies: Vec<u8>,
    /// The server ended a connection before its client had left.
    pub was_cut_off: bool,
}

/// Sends an input's messages, and returns once the server has ended every connection.
/// `before_last` is called just before the last message is written.
pub async fn converse(
    recipe: &Recipe,
    port: u16,
    messages: &[(u32, Bytes)],
    mut before_last: impl FnMut(),
) -> io::Result<Conversation> {
    let (mut clients, mut replies, mut was_cut_off) = (BTreeMap::new(), Vec::new(), false);
    for (position, (number, message)) in messages.iter().enumerate() {
        let client = match clients.entry(*number) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Client::connect(recipe.transport, port).await?),
        };
        let next = messages.get(position + 1).map(|it| it.0);
        if next.is_none() {
            before_last();
        }
        // A server may end a connection at any message. The caller finds out whether it stopped a fault.
        _ = client.send(message).await;
        if next == Some(*number) {
            _ = timeout(NEXT_MESSAGE, client.receive(&mut replies)).await;
        } else if next.is_some() || !recipe.answers_each_line {
            while let Ok(received) = timeout(QUIET, client.receive(&mut replies)).await {
                if received.is_err() {
                    was_cut_off = true;
                    break;
                }
            }
        }
    }
    for client in clients.into_values() {
        client.leave(&mut replies).await;
    }
    Ok(Conversation { replies, was_cut_off })
}
