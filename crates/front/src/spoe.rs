//! `cordon spoe`: HAProxy sends each request here, and acts on the verdict that comes back.
//!
//! Whether to fail open or closed is set in `haproxy.cfg`, because only HAProxy can act when this
//! process is the one that is down.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use spop::frame::Message;
use spop::frames::{Ack, AgentDisconnect, AgentHello, HaproxyHello};
use spop::{
    FramePayload, FrameType, MAX_FRAME_SIZE_LIMIT, SpopCodec, SpopFrame, TypedData, VarScope,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::Framed;

use crate::client::{Client, Verdict};

#[derive(clap::Args)]
pub struct Spoe {
    /// Where HAProxy connects
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7481")]
    pub(crate) listen: SocketAddr,
    #[command(flatten)]
    agent: Client,
}

impl Spoe {
    pub async fn converse(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut frames = Framed::new(stream, SpopCodec::default());
        while let Some(frame) = frames.next().await.transpose()? {
            let reply: Box<dyn SpopFrame> = match frame.frame_type() {
                FrameType::HaproxyHello if let Some(hello) = greet(&*frame) => Box::new(hello),
                FrameType::Notify => {
                    let ack = Ack::new(frame.metadata().stream_id, frame.metadata().frame_id);
                    let verdict = match question(&*frame) {
                        Some((service, request)) => self.agent.check(&service, request).await,
                        None => Verdict::Unavailable,
                    };
                    let word = match verdict {
                        Verdict::Allow => "allow",
                        Verdict::Block => "block",
                        Verdict::Unavailable => "unavailable",
                    };
                    Box::new(ack.set_var(VarScope::Transaction, "verdict", word))
                }
                _ => break,
            };
            frames.send(reply).await?;
        }
        frames.send(Box::new(AgentDisconnect { status_code: 0, message: "done".into() })).await
    }
}

/// With no pipelining offered, HAProxy opens a connection for each request in flight.
fn greet(frame: &dyn SpopFrame) -> Option<AgentHello> {
    let hello = HaproxyHello::try_from(frame.payload()).ok()?;
    let max_frame_size = hello.negotiate_max_frame_size(MAX_FRAME_SIZE_LIMIT).ok()?;
    Some(AgentHello {
        version: hello.negotiate_version()?,
        max_frame_size,
        capabilities: Vec::new(),
    })
}

fn question(frame: &dyn SpopFrame) -> Option<(String, Bytes)> {
    let FramePayload::ListOfMessages([message, ..]) = frame.payload() else { return None };
    let service = String::from_utf8(argument(message, "service")?.to_vec()).ok()?;
    Some((service, request(message)?.into()))
}

fn argument<'a>(message: &'a Message, name: &str) -> Option<&'a [u8]> {
    match message.get(name)? {
        TypedData::String(text) => Some(text.as_bytes()),
        TypedData::Binary(bytes) => Some(bytes),
        _ => None,
    }
}

/// The request as HAProxy will send it on, or its body alone if `headers` is not given.
///
/// `None` if the body is not whole: the stump of a legitimate request might trip a bug.
fn request(message: &Message) -> Option<Vec<u8>> {
    let body = argument(message, "body").unwrap_or_default();
    if matches!(message.get("size"), Some(&TypedData::Int64(size)) if size > body.len() as i64) {
        return None;
    }
    let Some(headers) = argument(message, "headers") else { return Some(body.to_vec()) };
    let [method, url, version] = ["method", "url", "version"].map(|name| argument(message, name));
    let version: &[u8] = if version? == b"1.0" { b"1.0" } else { b"1.1" };
    let mut request = [method?, b" ", url?, b" HTTP/", version, b"\r\n", headers].concat();
    if !headers.split(|&byte| byte == b'\n').any(|line| line.starts_with(b"transfer-encoding:")) {
        request.extend(body);
        return Some(request);
    }
    // HAProxy has joined the chunks, and sends them on as one.
    if !body.is_empty() {
        request.extend([format!("{:x}\r\n", body.len()).as_bytes(), body, b"\r\n"].concat());
    }
    request.extend(b"0\r\n\r\n");
    Some(request)
}
