//! What each server is asked, and what it must answer. Sites and keys are busy by Zipf's law.

use std::io::Write;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

use crate::service::{KEYS, Service};

const SITES: usize = 300;
const POSTGRESQL_IS_READY: &[u8] = b"Z\0\0\0\x05I";
const FASTCGI_HAS_ENDED: &[u8] = b"\x01\x03\0\x01\0\x08\0\0\0\0\0\0\0\0\0\0";

/// A right reply.
pub enum Expected {
    Exactly(Vec<u8>),
    /// Any headers of a success, and then these bytes, which begin with the blank line.
    Page(Vec<u8>),
    /// Bytes that hold `part`, and end with `last`.
    Holding {
        part: Vec<u8>,
        last: &'static [u8],
    },
}

fn position(bytes: &[u8], part: &[u8]) -> Option<usize> {
    bytes.windows(part.len()).position(|it| it == part)
}

impl Expected {
    /// The length of the reply at the start of `bytes`, once it is whole. An error is often shorter than the reply that it
    /// replaces, so a wrong start fails at once.
    pub fn check(&self, bytes: &[u8]) -> Result<Option<usize>> {
        let agrees = |start: &[u8]| start.iter().zip(bytes).all(|(one, other)| one == other);
        let (length, is_right) = match self {
            Self::Exactly(reply) => (Some(reply.len()), agrees(reply)),
            Self::Page(end) => {
                let headers = position(bytes, b"\r\n\r\n");
                let body = headers.and_then(|at| bytes.get(at..at + end.len()));
                let is_right = agrees(b"HTTP/1.1 200 OK\r\n") && body.is_none_or(|it| it == end);
                (headers.map(|at| at + end.len()), is_right)
            }
            Self::Holding { part, last } => {
                let length = position(bytes, last).map(|at| at + last.len());
                (length, length.is_none_or(|it| position(&bytes[..it], part).is_some()))
            }
        };
        ensure!(is_right, "a wrong reply: {}", bytes.escape_ascii());
        Ok(length.filter(|&it| it <= bytes.len()))
    }
}

fn exactly(reply: impl Into<Vec<u8>>) -> Expected {
    Expected::Exactly(reply.into())
}

/// Appends a message of PostgreSQL's protocol.
fn message(out: &mut Vec<u8>, kind: &[u8], body: &[u8]) {
    out.extend([kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat());
}

/// Appends what a new connection must send first, if it must.
pub fn greet(service: Service, out: &mut Vec<u8>) -> Option<Expected> {
    (service == Service::Postgresql).then(|| {
        message(out, b"", b"\0\x03\0\0user\0owner\0database\0postgres\0\0");
        Expected::Holding { part: b"R\0\0\0\x08\0\0\0\0".into(), last: POSTGRESQL_IS_READY }
    })
}

/// `build` has filled the table.
fn select(out: &mut Vec<u8>, key: usize) -> Expected {
    message(out, b"Q", format!("select holder from accounts where number = {key}\0").as_bytes());
    Expected::Holding { part: format!("<holder {key}>").into(), last: POSTGRESQL_IS_READY }
}

/// Asks for `settings/php-fpm/page.php` by FastCGI, and keeps the connection.
fn run_script(out: &mut Vec<u8>, site: usize) -> Expected {
    let (query, mut parameters) = (format!("site={site}"), Vec::new());
    let pairs = [
        ("SCRIPT_FILENAME", "page.php"),
        ("REQUEST_METHOD", "GET"),
        ("QUERY_STRING", &query),
        ("HTTP_USER_AGENT", "Firefox/128.0"),
    ];
    for (name, value) in pairs {
        parameters.extend(
            [&[name.len() as u8, value.len() as u8], name.as_bytes(), value.as_bytes()].concat(),
        );
    }
    for (kind, body) in [(1, &b"\0\x01\x01\0\0\0\0\0"[..]), (4, &parameters), (4, b""), (5, b"")] {
        out.extend([&[1, kind, 0, 1, 0, body.len() as u8, 0, 0], body].concat());
    }
    Expected::Holding {
        part: format!("200 products cost 19900 at site {site}.").into(),
        last: FASTCGI_HAS_ENDED,
    }
}

fn command(out: &mut Vec<u8>, words: &[&str]) {
    write!(out, "*{}\r\n", words.len()).ok();
    for word in words {
        write!(out, "${}\r\n{word}\r\n", word.len()).ok();
    }
}

/// Most values are short, and the longest have 512 bytes.
fn value_of(key: usize) -> String {
    format!("{key:07}.").repeat(2 << (key % 11).saturating_sub(5))
}

pub fn set(out: &mut Vec<u8>, key: usize) -> Expected {
    command(out, &["SET", &format!("key:{key}"), &value_of(key)]);
    exactly("+OK\r\n")
}

/// One connection's requests.
pub struct Client {
    service: Service,
    rng: StdRng,
    busy: Zipf<f64>,
    name: u64,
    count: u64,
}

impl Client {
    pub fn new(service: Service, name: u64) -> Self {
        let choices =
            if matches!(service, Service::Redis | Service::Postgresql) { KEYS } else { SITES };
        let busy = Zipf::new(choices as f64, 0.99).expect("both are positive");
        Self { service, rng: StdRng::seed_from_u64(name), busy, name, count: 0 }
    }

    /// Appends a request to `out`.
    pub fn next(&mut self, out: &mut Vec<u8>) -> Expected {
        let (which, kind) = (self.rng.sample(self.busy) as usize - 1, self.rng.random_range(0..10));
        match self.service {
            Service::Nginx | Service::Haproxy => self.browse(out, which, kind),
            Service::Postgresql => select(out, which),
            Service::PhpFpm => run_script(out, which),
            Service::Redis => self.query(out, which, kind),
        }
    }

    fn browse(&mut self, out: &mut Vec<u8>, site: usize, kind: u32) -> Expected {
        let session = self.rng.random::<u32>();
        let page = |title, text: String| format!("<!doctype html><title>{title}</title>{text}");
        let (path, body) = match kind {
            0..2 => ("/", page("Welcome", "<p>Hello from a small site.</p>\n".repeat(20))),
            2 => ("/about.html", page("About", "<p>We sell rope.</p>\n".repeat(100))),
            3 => ("/docs/?page=2", page("Documents", String::new())),
            4..8 => ("/static/site.css", "body { margin: 0 }\n".repeat(50)),
            _ => ("/hello?name=ada", format!("Hello ada from site {site}, session {session}\n")),
        };
        write!(
            out,
            "GET {path} HTTP/1.1\r\nHost: site{site}.example\r\n\
             User-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0\r\n\
             Accept: text/html,application/xhtml+xml,*/*;q=0.8\r\nAccept-Language: en-GB,en;q=0.5\r\n\
             Cookie: theme=dark; session={session}\r\n\r\n"
        )
        .ok();
        // Pages pass through the filter for includes, and so come in chunks.
        let end = match kind {
            _ if self.service == Service::Haproxy => {
                format!("\r\n\r\nsite{site}.example {session}")
            }
            0..4 => format!("\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len()),
            _ => format!("\r\n\r\n{body}"),
        };
        Expected::Page(end.into())
    }

    fn query(&mut self, out: &mut Vec<u8>, key: usize, kind: u32) -> Expected {
        match kind {
            0..7 => {
                command(out, &["GET", &format!("key:{key}")]);
                let value = value_of(key);
                exactly(format!("${}\r\n{value}\r\n", value.len()))
            }
            7..9 => set(out, key),
            _ => {
                command(out, &["HINCRBY", &format!("client:{}", self.name), "visits", "1"]);
                self.count += 1;
                exactly(format!(":{}\r\n", self.count))
            }
        }
    }
}
