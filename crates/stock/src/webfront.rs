//! HTTP requests.

use fastrand::Rng;

use crate::Service;
use crate::words::{near, parts, text, word};

pub const SERVICE: Service = Service {
    name: "webfront",
    bugs: &["cut-value", "many-headers", "signed-name", "short-chunk"],
    generate,
};

fn generate(rng: &mut Rng, bug: Option<&str>, bytes: usize) -> Vec<u8> {
    // The service has room for 64 headers, and one more follows these.
    let count = if bug == Some("many-headers") { 64..=90 } else { near(rng, 6..=14, 63) };
    let count = rng.usize(count);
    let width = (bytes * 2 / 3 / count).saturating_sub(12).max(1);
    let header = |_| format!("X-{}: {}\r\n", word(rng), text(rng, ';', width..=width)).into_bytes();
    let mut headers: Vec<_> = (0..count).map(header).collect();
    let chosen = rng.usize(..count);
    if bug == Some("signed-name") {
        headers[chosen].insert(rng.usize(..3), rng.u8(0xf0..));
    }
    let mut request = format!("POST /{} HTTP/1.1\r\n", text(rng, '/', 5..=40)).into_bytes();
    if bug == Some("cut-value") {
        request.extend(headers[..=chosen].concat());
        request.truncate(request.len() - 2);
        request.extend(word(rng).bytes());
        return request;
    }
    request.extend(headers.concat());
    let chunk = |rng: &mut Rng| {
        let data = text(rng, ' ', 20..=120);
        format!("{:x}\r\n{data}\r\n", data.len())
    };
    let chunks = parts(rng, bytes / 4, None, chunk).concat();
    // A last chunk that is cut short is harmless, unless it lacks 8 bytes or fewer.
    let missing =
        if bug == Some("short-chunk") { rng.usize(1..=8) } else { [0, 9][rng.usize(..2)] };
    let last = word(rng);
    let end = if missing == 0 { "\r\n0\r\n\r\n" } else { "" };
    let size = last.len() + missing;
    request.extend(
        format!("Transfer-Encoding: chunked\r\n\r\n{chunks}{size:x}\r\n{last}{end}").bytes(),
    );
    request
}
