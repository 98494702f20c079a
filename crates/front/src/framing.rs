//! Where one request ends and the next begins.
//!
//! The bugs that matter are in parsers, so nothing is tidied: the server gets exactly the bytes
//! that were checked. For the same reason a request whose end is in doubt is refused.

use bytes::Bytes;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const HEADERS_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Framing {
    /// One HTTP/1 request, byte for byte: its first line, its headers and its body
    Http,
    /// The body of one HTTP/1 request, with any chunks joined
    HttpBody,
    /// One line, with its newline
    Line,
    /// All that the client sends before it closes its side of the connection
    Connection,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Malformed,
    TooLarge,
    TooSlow,
    Blocked,
    Unavailable,
    NoServer,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    /// For the server.
    pub raw: Bytes,
    /// For the guard.
    pub checked: Bytes,
}

struct Reader<'a, R> {
    from: &'a mut R,
    raw: Vec<u8>,
    bytes_max: usize,
}

impl Framing {
    pub async fn read(
        self,
        from: &mut (impl AsyncBufRead + AsyncWrite + Unpin),
        bytes_max: usize,
    ) -> Result<Request, Refusal> {
        let mut reader = Reader { from, raw: Vec::new(), bytes_max };
        let body = match self {
            Self::Http | Self::HttpBody => Some(reader.http().await?),
            Self::Line => reader.line().await.map(|_| None)?,
            Self::Connection => reader.up_to(usize::MAX).await.map(|_| None)?,
        };
        let raw = Bytes::from(reader.raw);
        let checked = body.filter(|_| self == Self::HttpBody).map_or(raw.clone(), Bytes::from);
        Ok(Request { raw, checked })
    }

    /// What the client is told before the connection is closed. Other protocols have no words.
    pub fn answer(self, refusal: Refusal) -> String {
        let status = match refusal {
            _ if matches!(self, Self::Line | Self::Connection) => return String::new(),
            Refusal::Malformed => "400 Bad Request",
            Refusal::Blocked => "403 Forbidden",
            Refusal::TooSlow => "408 Request Timeout",
            Refusal::TooLarge => "413 Content Too Large",
            Refusal::NoServer => "502 Bad Gateway",
            Refusal::Unavailable => "503 Service Unavailable",
        };
        format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
    }
}

impl<R: AsyncBufRead + AsyncWrite + Unpin> Reader<'_, R> {
    /// One byte more than may still come, so that too much is seen as such.
    fn room(&self) -> u64 {
        (self.bytes_max - self.raw.len()) as u64 + 1
    }

    fn last(&self, read: std::io::Result<usize>) -> Result<&[u8], Refusal> {
        match read {
            _ if self.raw.len() > self.bytes_max => Err(Refusal::TooLarge),
            Ok(bytes) => Ok(&self.raw[self.raw.len() - bytes..]),
            Err(_) => Err(Refusal::Malformed),
        }
    }

    async fn line(&mut self) -> Result<&[u8], Refusal> {
        let room = self.room();
        let read = self.from.take(room).read_until(b'\n', &mut self.raw).await;
        self.last(read)
            .and_then(|line| if line.is_empty() { Err(Refusal::Malformed) } else { Ok(line) })
    }

    async fn up_to(&mut self, bytes: usize) -> Result<&[u8], Refusal> {
        let limit = self.room().min(bytes as u64);
        let read = self.from.take(limit).read_to_end(&mut self.raw).await;
        self.last(read)
    }

    async fn exactly(&mut self, bytes: u64) -> Result<&[u8], Refusal> {
        if bytes >= self.room() {
            return Err(Refusal::TooLarge);
        }
        let read = self.up_to(bytes as usize).await?;
        if read.len() as u64 == bytes { Ok(read) } else { Err(Refusal::Malformed) }
    }

    async fn through_blank_line(&mut self) -> Result<(), Refusal> {
        loop {
            match self.line().await? {
                b"\r\n" => return Ok(()),
                line if line.ends_with(b"\r\n") => {}
                _ => return Err(Refusal::Malformed),
            }
        }
    }

    /// Returns the body.
    async fn http(&mut self) -> Result<Vec<u8>, Refusal> {
        self.line().await?;
        self.through_blank_line().await?;
        let (length, waits) = body_length(&self.raw).ok_or(Refusal::Malformed)?;
        if waits {
            self.from.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.ok();
        }
        if let Some(length) = length {
            return Ok(self.exactly(length).await?.to_vec());
        }
        let mut body = Vec::new();
        loop {
            let line = self.line().await?;
            match httparse::parse_chunk_size(line) {
                Ok(httparse::Status::Complete(_)) if !line[0].is_ascii_hexdigit() => break,
                Ok(httparse::Status::Complete((_, 0))) => {
                    return self.through_blank_line().await.map(|()| body);
                }
                Ok(httparse::Status::Complete((_, size))) => body.extend(self.exactly(size).await?),
                _ => break,
            }
            if self.line().await? != b"\r\n" {
                break;
            }
        }
        Err(Refusal::Malformed)
    }
}

/// The body's length, unless it is chunked, and whether the client waits for `100 Continue`.
fn body_length(head: &[u8]) -> Option<(Option<u64>, bool)> {
    let mut headers = vec![httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut request = httparse::Request::new(&mut headers);
    request.parse(head).ok().filter(|parsed| *parsed == httparse::Status::Complete(head.len()))?;
    let values = |name: &str| -> Vec<&[u8]> {
        let named = request.headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
        named.map(|header| header.value).collect()
    };
    let length = match (&values("content-length")[..], &values("transfer-encoding")[..]) {
        ([], []) => Some(0),
        ([digits], []) if digits.iter().all(u8::is_ascii_digit) => {
            Some(str::from_utf8(digits).ok()?.parse().ok()?)
        }
        ([], [coding]) if coding.eq_ignore_ascii_case(b"chunked") => None,
        _ => return None,
    };
    Some((length, values("expect").iter().any(|value| value.eq_ignore_ascii_case(b"100-continue"))))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read(framing: Framing, sent: &str) -> Result<(String, String), Refusal> {
        let request =
            framing.read(&mut tokio::io::join(sent.as_bytes(), tokio::io::sink()), 100).await?;
        let text = |bytes: Bytes| String::from_utf8(bytes.into()).unwrap();
        Ok((text(request.raw), text(request.checked)))
    }

    #[tokio::test]
    async fn a_request_is_passed_on_untouched_and_no_further_than_its_end() {
        let sized = "POST / HTTP/1.1\r\ncontent-LENGTH:  2\r\n\r\nhi";
        let chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nh\r\n1\r\ni\r\n0\r\nA: b\r\n\r\n";
        for raw in [sized, chunked] {
            let sent = format!("{raw}GET /next");
            assert_eq!(read(Framing::Http, &sent).await, Ok((raw.into(), raw.into())));
            assert_eq!(read(Framing::HttpBody, &sent).await, Ok((raw.into(), "hi".into())));
        }
        assert_eq!(read(Framing::Line, "a\nb\n").await.unwrap().1, "a\n");
        assert_eq!(read(Framing::Connection, "a\nb").await.unwrap().1, "a\nb");
    }

    #[tokio::test]
    async fn a_request_whose_end_is_in_doubt_is_refused() {
        for rest in [
            "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
            "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            "Content-Length: +1\r\n\r\na",
            "Content-Length: 3\r\n\r\na",
            "Content-Length : 1\r\n\r\na",
            "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n0\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n\r\n\r\n",
            "A: b\n\nGET / HTTP/1.1\r\n\r\n",
            "A: cut short",
        ] {
            let sent = format!("POST / HTTP/1.1\r\n{rest}");
            assert_eq!(read(Framing::Http, &sent).await, Err(Refusal::Malformed), "{rest:?}");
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
