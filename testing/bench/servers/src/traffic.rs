//! What each server is asked, and what it must answer. Sites and keys are busy by Zipf's law.

use std::io::Write;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

const SITES: usize = 300;
const KEYS: usize = 100_000;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Service {
    Nginx,
    Redis,
}

impl Service {
    fn pick<T>(self, nginx: T, redis: T) -> T {
        if self == Self::Nginx { nginx } else { redis }
    }

    pub fn name(self) -> &'static str {
        self.pick("nginx", "redis")
    }

    pub fn port(self) -> u16 {
        self.pick(8080, 6379)
    }

    pub fn protected_program(self) -> &'static str {
        self.pick("protected/nginx", "protected/redis-server")
    }

    pub fn arguments(self) -> &'static [&'static str] {
        self.pick(&["-p", ".", "-c", "nginx.conf", "-e", "/dev/null"][..], &["redis.conf"])
    }

    pub fn has_hook(self) -> bool {
        self == Self::Redis
    }

    /// How many keys the server holds before it is measured.
    pub fn keys(self) -> usize {
        self.pick(0, KEYS)
    }

    /// Functions that allocate for most of these requests, or whose blocks most of them use.
    pub fn hot_functions(self) -> &'static [&'static str] {
        let nginx: &[&str] = &[
            "ngx_http_alloc_request",
            "ngx_http_process_request_headers",
            "ngx_http_map_uri_to_path",
            "ngx_http_static_handler",
            "ngx_http_log_handler",
            "ngx_create_temp_buf",
            "ngx_alloc_chain_link",
        ];
        let redis: &[&str] = &[
            "processMultibulkBuffer",
            "createEmbeddedStringObject",
            "createObject",
            "_sdsnewlen",
            "listAddNodeHead",
            "dictAddRaw",
            "createClient",
        ];
        self.pick(nginx, redis)
    }
}

/// A right reply starts and ends with these bytes. Only nginx's headers, which hold the date, lie between.
pub struct Expected {
    pub start: &'static [u8],
    pub end: Vec<u8>,
}

fn exactly(reply: impl Into<Vec<u8>>) -> Expected {
    Expected { start: b"", end: reply.into() }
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
        let busy = Zipf::new(service.pick(SITES, KEYS) as f64, 0.99).expect("both are positive");
        Self { service, rng: StdRng::seed_from_u64(name), busy, name, count: 0 }
    }

    /// Appends a request to `out`.
    pub fn next(&mut self, out: &mut Vec<u8>) -> Expected {
        let (which, kind) = (self.rng.sample(self.busy) as usize - 1, self.rng.random_range(0..10));
        match self.service {
            Service::Nginx => self.browse(out, which, kind),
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
            0..4 => format!("\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len()),
            _ => format!("\r\n\r\n{body}"),
        };
        Expected { start: b"HTTP/1.1 200 OK\r\n", end: end.into() }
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
