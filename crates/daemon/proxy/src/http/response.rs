//! Follows a server's response as it passes, to learn when the next request may be sent.
//!
//! A response's head is read as leniently as clients read it. A client that finds the end of a
//! response goes on to its next request, which is lost unless the proxy has found that end too.

use super::Delimiter;
use super::head::{Fields, Method, room_for_headers};
use crate::limits;

/// What becomes of a connection after a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterResponse {
    KeepAlive,
    Close,
    /// The server has switched to another protocol, such as WebSocket.
    Tunnel,
    /// The response is not HTTP, or its end is in doubt.
    Unknown,
}

pub struct ResponseScanner {
    method: Method,
    head: Vec<u8>,
    delimiter: Delimiter,
    /// `None` until the head of the final response has been read.
    after: Option<AfterResponse>,
}

/// For the response to an ordinary request.
impl Default for ResponseScanner {
    fn default() -> Self {
        Self::new(Method::Other)
    }
}

impl ResponseScanner {
    pub(crate) fn new(method: Method) -> Self {
        Self { method, head: Vec::new(), delimiter: Delimiter::HEAD, after: None }
    }

    /// Returns how much of `input` belongs to the response, and what follows if it has ended.
    pub fn scan(&mut self, input: &[u8]) -> (usize, Option<AfterResponse>) {
        let mut length = 0;
        while length < input.len() && self.delimiter != Delimiter::Done {
            match self.advance(&input[length..]) {
                Some(taken) => length += taken,
                None => return (input.len(), Some(AfterResponse::Unknown)),
            }
        }
        (length, self.after.filter(|_| self.delimiter == Delimiter::Done))
    }

    fn advance(&mut self, input: &[u8]) -> Option<usize> {
        if self.after.is_some() {
            return Some(self.delimiter.advance(input).ok()?.bytes.len());
        }
        let line = input.split_inclusive(|&byte| byte == b'\n').next()?;
        self.head.extend_from_slice(line);
        let is_other_protocol = line.ends_with(b"\n") && !self.head.starts_with(b"HTTP/");
        if self.head.len() > limits::HEAD_BYTES_MAX || is_other_protocol {
            return None;
        }
        if self.head.ends_with(b"\n\r\n") || self.head.ends_with(b"\n\n") {
            (self.delimiter, self.after) = interpret(&self.head, self.method)?;
            self.head = Vec::new();
        }
        Some(line.len())
    }
}

/// What follows a head, by RFC 9112, section 6.3.
fn interpret(head: &[u8], method: Method) -> Option<(Delimiter, Option<AfterResponse>)> {
    use AfterResponse::{Close, KeepAlive, Tunnel};
    let mut headers = room_for_headers(head);
    let mut response = httparse::Response::new(&mut headers);
    httparse::ParserConfig::default()
        .allow_multiple_spaces_in_response_status_delimiters(true)
        .allow_obsolete_multiline_headers_in_responses(true)
        .allow_spaces_after_header_name_in_responses(true)
        .ignore_invalid_headers_in_responses(true)
        .parse_response(&mut response, head)
        .ok()?;
    let fields = Fields { headers: response.headers, is_http_11: response.version == Some(1) };
    let stays_open = !fields.lists("connection", "close")
        && (fields.is_http_11 || fields.lists("connection", "keep-alive"));
    let after = Some(if stays_open { KeepAlive } else { Close });
    Some(match (response.code?, method) {
        (101, _) | (200..300, Method::Connect) => (Delimiter::Done, Some(Tunnel)),
        (100..200, _) => (Delimiter::HEAD, None),
        (204 | 304, _) | (_, Method::Head) => (Delimiter::Done, after),
        // A body of no stated length goes on until the server closes the connection.
        _ => fields.body()?.map_or((Delimiter::Sized(u64::MAX), Some(Close)), |body| (body, after)),
    })
}

#[cfg(test)]
mod tests {
    use super::AfterResponse::*;
    use super::*;

    #[test]
    fn a_response_ends_where_its_head_says_however_it_is_cut() {
        let sized = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n";
        let chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n";
        for (method, response, after) in [
            (Method::Other, &format!("{sized}hi")[..], Some(KeepAlive)),
            (Method::Other, &format!("HTTP/1.1 100 Continue\r\n\r\n{chunked}"), Some(KeepAlive)),
            (Method::Head, sized, Some(KeepAlive)),
            (Method::Connect, sized, Some(Tunnel)),
            (Method::Other, "HTTP/1.1 101 Switching\r\n\r\n", Some(Tunnel)),
            (Method::Other, "HTTP/1.1 304 Same\r\nConnection: a, Close\r\n\r\n", Some(Close)),
            (Method::Other, "HTTP/1.0 204 None\r\n\r\n", Some(Close)),
            (Method::Other, "HTTP/1.1 200 OK\r\n\r\nuntil the end", None),
            (Method::Other, "hello\n", Some(Unknown)),
        ] {
            let whole = ResponseScanner::new(method).scan(response.as_bytes());
            assert_eq!(whole, (response.len(), after), "{response:?}");
            let mut scanner = ResponseScanner::new(method);
            let mut ends = response.bytes().map(|byte| scanner.scan(&[byte]).1);
            assert!(ends.by_ref().take(response.len() - 1).all(|end| end.is_none()));
            assert_eq!(ends.next(), Some(after), "{response:?}");
        }
        let followed = ResponseScanner::default().scan(format!("{chunked}more").as_bytes());
        assert_eq!(followed, (chunked.len(), Some(KeepAlive)));
    }
}
