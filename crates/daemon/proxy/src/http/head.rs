//! What a message's head says about its body and its connection.

use httparse::Header;

use super::Delimiter;

pub(crate) struct RequestHead {
    pub body: Delimiter,
    /// The client waits for `100 Continue` before it sends the body.
    pub expects_continue: bool,
    /// The body is compressed, so its bytes are not what the application will parse.
    pub is_encoded: bool,
    pub method: Method,
}

/// The methods that change how a response ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Method {
    Head,
    Connect,
    Other,
}

impl RequestHead {
    /// `None` if a server might disagree with the proxy about where this request ends.
    pub fn parse(head: &[u8]) -> Option<Self> {
        // `httparse` wants a URL in UTF-8, but servers take any byte over 127, and none of those
        // affects the framing.
        let mut head = head.to_vec();
        let url = head.iter_mut().skip_while(|byte| **byte != b' ').skip(1);
        url.take_while(|byte| **byte > b' ')
            .filter(|byte| **byte > 127)
            .for_each(|byte| *byte = b'x');
        let head = head.as_slice();
        let mut headers = room_for_headers(head);
        let mut request = httparse::Request::new(&mut headers);
        request.parse(head).ok().filter(httparse::Status::is_complete)?;
        let fields = Fields { headers: request.headers, is_http_11: request.version == Some(1) };
        let is_compression = |coding: &[u8]| !coding.eq_ignore_ascii_case(b"identity");
        Some(Self {
            body: fields.body()?.unwrap_or(Delimiter::Done),
            expects_continue: fields.is_http_11 && fields.lists("expect", "100-continue"),
            is_encoded: fields.values("content-encoding").any(is_compression),
            method: match request.method? {
                "HEAD" => Method::Head,
                "CONNECT" => Method::Connect,
                _ => Method::Other,
            },
        })
    }
}

/// Enough empty headers for `httparse` to parse `head` into.
pub(super) fn room_for_headers(head: &[u8]) -> Vec<Header<'_>> {
    vec![httparse::EMPTY_HEADER; head.iter().filter(|&&byte| byte == b'\n').count()]
}

pub(super) struct Fields<'a> {
    pub headers: &'a [Header<'a>],
    pub is_http_11: bool,
}

impl Fields<'_> {
    fn values(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        let named = self.headers.iter().filter(move |field| field.name.eq_ignore_ascii_case(name));
        named.map(|field| field.value)
    }

    /// Whether a field that is a comma-separated list holds `item`.
    pub fn lists(&self, name: &str, item: &str) -> bool {
        let mut items = self.values(name).flat_map(|value| value.split(|&byte| byte == b','));
        items.any(|listed| listed.trim_ascii().eq_ignore_ascii_case(item.as_bytes()))
    }

    /// How the body ends. `Some(None)` means that the head does not say, and `None` that it is
    /// ambiguous.
    pub fn body(&self) -> Option<Option<Delimiter>> {
        let mut lengths = self.values("content-length");
        let mut codings = self.values("transfer-encoding");
        let body = match (lengths.next(), codings.next()) {
            (None, None) => None,
            (Some(digits), None) if digits.iter().all(u8::is_ascii_digit) => {
                Some(Delimiter::sized(str::from_utf8(digits).ok()?.parse().ok()?))
            }
            // An HTTP/1.0 server ignores this field, and would take the body for the next request.
            (None, Some(coding)) if self.is_http_11 && coding.eq_ignore_ascii_case(b"chunked") => {
                Some(Delimiter::ChunkStart)
            }
            _ => return None,
        };
        lengths.chain(codings).next().is_none().then_some(body)
    }
}
