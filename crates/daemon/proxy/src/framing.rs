//! Reads one request from a client, and no further than its end.
//!
//! The bugs that matter are in parsers, so a request is never normalised: the server gets exactly
//! the bytes that were checked. For the same reason, a request whose end is ambiguous is refused.

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};

use crate::connections::ConnectionSlot;
use crate::http::{Delimiter, RequestHead};
use crate::limits;
use crate::refusal::Refusal;
use crate::spool::{Contents, Spool};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Framing {
    /// One HTTP/1 request, byte for byte: its first line, its headers and its body
    Http,
    /// The body of one HTTP/1 request, with any chunks joined
    HttpBody,
    /// One line, with its newline
    Line,
    /// All that the client sends before it closes its side of the connection
    Connection,
    /// All that the client has sent so far, for a service with `session = true`
    Session,
}

pub struct Request<'a> {
    /// Every byte of the request, which is what the server gets.
    pub raw: Spool<'a>,
    /// The body with its chunks joined, if the guard is to check only the body.
    pub(crate) body: Option<Spool<'a>>,
    pub(crate) head: Option<RequestHead>,
}

impl Framing {
    pub(crate) fn is_http(self) -> bool {
        matches!(self, Self::Http | Self::HttpBody)
    }

    /// Reads one request. `to` is used only to send `100 Continue`. The proxy does not call this
    /// for `Session`, whose connections `session.rs` checks piece by piece.
    pub async fn read<'a>(
        self,
        from: &mut (impl AsyncBufRead + Unpin),
        to: &mut (impl AsyncWrite + Unpin),
        slot: &'a ConnectionSlot,
        bytes_max: u64,
    ) -> Result<Request<'a>, Refusal> {
        let body = (self == Self::HttpBody).then(|| Spool::new(slot, bytes_max));
        let mut request = Request { raw: Spool::new(slot, bytes_max), body, head: None };
        match self {
            Self::Http | Self::HttpBody => request.read_http(from, to).await?,
            Self::Line => request.read_through(from, Some(b'\n')).await?,
            Self::Connection | Self::Session => request.read_through(from, None).await?,
        }
        Ok(request)
    }
}

impl Request<'_> {
    /// The bytes for the guard to check.
    pub(crate) fn checked(&self) -> Contents {
        self.body.as_ref().unwrap_or(&self.raw).contents()
    }

    /// Whether only the body is checked and it is compressed, so that the application will parse
    /// other bytes.
    pub(crate) fn is_compressed(&self) -> bool {
        let has_body = self.body.as_ref().is_some_and(|body| body.len() > 0);
        has_body && self.head.as_ref().is_some_and(|head| head.is_encoded)
    }

    /// Reads up to and including the byte `last`, or to the end of the stream.
    async fn read_through(
        &mut self,
        from: &mut (impl AsyncBufRead + Unpin),
        last: Option<u8>,
    ) -> Result<(), Refusal> {
        loop {
            let input = next_bytes(from).await?;
            let end = last.and_then(|last| input.iter().position(|&byte| byte == last));
            let length = end.map_or(input.len(), |end| end + 1);
            self.raw.append(&input[..length])?;
            from.consume(length);
            if end.is_some() || length == 0 {
                return Ok(());
            }
        }
    }

    async fn read_http(
        &mut self,
        from: &mut (impl AsyncBufRead + Unpin),
        to: &mut (impl AsyncWrite + Unpin),
    ) -> Result<(), Refusal> {
        self.read_part(from, Delimiter::HEAD, limits::HEAD_BYTES_MAX as u64).await?;
        let head = self.raw.contents().joined().map_err(|_| Refusal::NoRoom)?;
        let head = RequestHead::parse(&{ head }).ok_or(Refusal::Malformed)?;
        if matches!(head.body, Delimiter::Sized(bytes) if bytes > self.raw.room()) {
            return Err(Refusal::TooLarge);
        }
        if head.expects_continue && head.body != Delimiter::Done {
            to.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.ok();
        }
        self.read_part(from, head.body, u64::MAX).await?;
        self.head = Some(head);
        Ok(())
    }

    /// Reads a head or a body.
    async fn read_part(
        &mut self,
        from: &mut (impl AsyncBufRead + Unpin),
        mut delimiter: Delimiter,
        bytes_max: u64,
    ) -> Result<(), Refusal> {
        while delimiter != Delimiter::Done {
            let taken = delimiter.advance(next_bytes(from).await?);
            let taken = taken.ok().filter(|taken| !taken.bytes.is_empty());
            let taken = taken.ok_or(Refusal::Malformed)?;
            self.raw.append(taken.bytes)?;
            if self.raw.len() > bytes_max {
                return Err(Refusal::TooLarge);
            }
            if let Some(body) = self.body.as_mut().filter(|_| taken.is_content) {
                body.append(taken.bytes)?;
            }
            let length = taken.bytes.len();
            from.consume(length);
        }
        Ok(())
    }
}

/// Waits for more bytes from the client. They are empty at the end of the stream.
async fn next_bytes(from: &mut (impl AsyncBufRead + Unpin)) -> Result<&[u8], Refusal> {
    // Tokio ends a task's turn after 128 reads of the socket, which could bring a million tiny chunks.
    // So each piece counts as a read.
    tokio::task::coop::consume_budget().await;
    let read = tokio::time::timeout(limits::CLIENT_TIMEOUT, from.fill_buf()).await;
    read.map_err(|_| Refusal::TooSlow)?.map_err(|_| Refusal::Malformed)
}

#[cfg(test)]
mod tests {
    use tokio::io::{BufReader, sink};

    use super::*;
    use crate::Connections;

    /// Returns what the server and the guard get, and checks that this does not depend on how the
    /// bytes are cut into pieces.
    async fn read(framing: Framing, sent: &str) -> Result<(String, Option<String>), Refusal> {
        let slot = Connections::new(1, 0).admit([10, 0, 0, 1].into()).unwrap();
        let text = |held: Contents| String::from_utf8(held.joined().unwrap().into()).unwrap();
        let mut outcomes = Vec::new();
        for piece_bytes in [1, 7, 1000] {
            let mut from = BufReader::with_capacity(piece_bytes, sent.as_bytes());
            let request = framing.read(&mut from, &mut sink(), &slot, 100).await;
            outcomes.push(request.map(|it| {
                (text(it.raw.contents()), (!it.is_compressed()).then(|| text(it.checked())))
            }));
        }
        outcomes.dedup();
        assert_eq!(outcomes.len(), 1, "{sent:?}");
        outcomes.remove(0)
    }

    #[tokio::test]
    async fn a_request_is_passed_on_untouched_and_no_further_than_its_end() {
        let sized = "POST / HTTP/1.1\r\ncontent-LENGTH:  2\r\n\r\nhi";
        let chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;x=y\r\nh\r\n01\r\ni\r\n0\r\nA: b\r\n\r\n";
        for raw in [sized, chunked] {
            let sent = format!("{raw}GET /next");
            assert_eq!(read(Framing::Http, &sent).await, Ok((raw.into(), Some(raw.into()))));
            assert_eq!(read(Framing::HttpBody, &sent).await, Ok((raw.into(), Some("hi".into()))));
        }
        assert_eq!(read(Framing::Line, "a\nb\n").await.unwrap().0, "a\n");
        assert_eq!(read(Framing::Connection, "a\nb").await.unwrap().0, "a\nb");
    }

    #[tokio::test]
    async fn a_compressed_body_is_not_taken_for_what_the_application_parses() {
        let sent = "POST / HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 2\r\n\r\nhi";
        assert_eq!(read(Framing::HttpBody, sent).await, Ok((sent.into(), None)));
        assert_eq!(read(Framing::Http, sent).await, Ok((sent.into(), Some(sent.into()))));
    }

    #[tokio::test]
    async fn a_request_whose_end_is_in_doubt_is_refused() {
        let heads = [
            "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
            "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            "Content-Length: +1\r\n\r\na",
            "Content-Length: 3\r\n\r\na",
            "Content-Length : 1\r\n\r\na",
            "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
            "Transfer-Encoding: chunked\r\nTransfer-Encoding: x\r\n\r\n0\r\n\r\n",
            "A: b\r\n Content-Length: 1\r\n\r\na",
            "A: b\rContent-Length: 1\r\n\r\na",
            "A: b\n\nGET / HTTP/1.1\r\n\r\n",
            "A: cut short",
        ];
        let chunks = [
            "1\r\nab\r\n0\r\n\r\n",
            "\r\n\r\n",
            "0x1\r\na\r\n0\r\n\r\n",
            "0 1\r\na\r\n0\r\n\r\n",
            "1;\nx\r\na\r\n0\r\n\r\n",
            "1\r\na\n0\r\n\r\n",
            "10000000000000000\r\n\r\n",
            "0\r\nGET / HTTP/1.1\r\n\r\n",
        ];
        let chunked = |version, chunks| {
            format!("POST / HTTP/{version}\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}")
        };
        let all = (heads.map(|rest| format!("POST / HTTP/1.1\r\n{rest}")).into_iter())
            .chain(chunks.map(|chunks| chunked("1.1", chunks)))
            .chain([chunked("1.0", "0\r\n\r\n"), "GET / HTTP/1.1\n\r\n".into()]);
        for sent in all {
            assert_eq!(read(Framing::Http, &sent).await, Err(Refusal::Malformed), "{sent:?}");
        }
    }

    #[tokio::test]
    async fn no_request_outgrows_the_limit() {
        for framing in [Framing::Http, Framing::Line, Framing::Connection] {
            assert_eq!(read(framing, &"a".repeat(101)).await, Err(Refusal::TooLarge));
        }
        assert!(read(Framing::Connection, &"a".repeat(100)).await.is_ok());
        let huge = "POST / HTTP/1.1\r\nContent-Length: 18446744073709551615\r\n\r\n";
        assert_eq!(read(Framing::Http, huge).await, Err(Refusal::TooLarge));
    }
}
