//! Recognises private keys and Cordon's own files, because every host in the fleet can read a bundle.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use memchr::memmem;

/// What comes before a key's digits in PEM, in OpenPGP, in XML, and in PEM that is encoded for a URL or a form.
const HEADERS: [&str; 5] = [
    "PRIVATE KEY-----",
    "PRIVATE KEY BLOCK-----",
    "<InverseQ>",
    "PRIVATE%20KEY-----",
    "PRIVATE+KEY-----",
];
/// Quotes, indentation and lines such as `Proc-Type` may put this much between a header and the digits.
const PREAMBLE_BYTES_MAX: usize = 320;
/// Comments may put this much before a key that is in plain lines.
const BLOCK_BYTES_MAX: usize = 64 << 10;
const LINE_DIGITS_MIN: usize = 32;
/// The length in base64 of the shortest key in DER form.
const KEY_DIGITS_MIN: usize = 64;
/// The formats of the files that Cordon's commands write. Each file's first line names its own.
const OWN_FORMATS: [&str; 9] =
    ["build", "command", "export", "links", "log", "module", "moves", "roster", "transcript"];

/// Finds a key in text anywhere in a file, or one in DER or PKCS #12 form with only certificates before it.
pub fn holds_private_key(bytes: &[u8]) -> bool {
    has_headed_key(bytes) || has_encoded_key(bytes) || has_der_key(bytes)
}

/// Whether this is an operator's or a host's key, or a join token. Such a key looks like a checksum, so its name
/// or its mode must also say that it is one.
pub fn is_fleet_secret(source: &Path, bytes: &[u8]) -> bool {
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii();
    if let Some(token) = text.strip_prefix(b"cordon1.") {
        let is_digit = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
        return token.len() >= KEY_DIGITS_MIN && token.iter().all(is_digit);
    }
    let name = source.file_name().unwrap_or_default().as_encoded_bytes();
    text.len() == 64
        && text.iter().all(u8::is_ascii_hexdigit)
        && source.extension().is_none_or(|it| it != "sha256" && it != "pub")
        && (memmem::find(name, b".key").is_some()
            || source.metadata().is_ok_and(|it| it.mode() & 0o004 == 0))
}

/// Whether one of Cordon's commands wrote this file. An export holds exploits, and a draft holds a whole build.
pub fn is_cordons_own(bytes: &[u8]) -> bool {
    let mut rests = OWN_FORMATS.iter().filter_map(|name| {
        bytes.strip_prefix(b"cordon ")?.strip_prefix(name.as_bytes())?.strip_prefix(b" ")
    });
    rests.any(|rest| rest.iter().find(|it| !it.is_ascii_digit()) == Some(&b'\n'))
}

fn runs_of_base64(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split(|byte| !byte.is_ascii_alphanumeric() && !b"+/".contains(byte))
}

/// A program that merely parses keys has the headers too, but no line of a key follows them there.
fn has_headed_key(bytes: &[u8]) -> bool {
    let has_digits = |rest: &[u8]| {
        let near = &rest[..rest.len().min(BLOCK_BYTES_MAX)];
        let ends = [memmem::find(near, b"-----"), memchr::memchr(0, near)];
        let end = ends.into_iter().flatten().min().unwrap_or(near.len());
        // A long path or URL is such a run too, but has few capitals. Two in five of a key's digits are.
        let capitals = |run: &[u8]| run.iter().filter(|it| it.is_ascii_uppercase()).count();
        let is_key = |run: &[u8]| run.len() >= LINE_DIGITS_MIN && capitals(run) * 8 >= run.len();
        let lines = near[..end].split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii);
        let plain = lines.filter(|line| runs_of_base64(line).nth(1).is_none()).map(<[u8]>::len);
        runs_of_base64(&near[..end.min(PREAMBLE_BYTES_MAX)]).any(is_key)
            || (near[end..].starts_with(b"-----END") && plain.sum::<usize>() >= KEY_DIGITS_MIN)
    };
    HEADERS.iter().any(|header| {
        memmem::find_iter(bytes, header).any(|at| has_digits(&bytes[at + header.len()..]))
    })
}

/// Finds PEM or DER that has been put into base64, as in a Kubernetes secret.
fn has_encoded_key(bytes: &[u8]) -> bool {
    // Base64 takes three bytes at a time, so a text has three spellings.
    let has_header = |shift: usize| {
        memmem::find(bytes, STANDARD.encode(&HEADERS[0][shift..shift + 12]).as_bytes()).is_some()
    };
    let mut starts =
        runs_of_base64(bytes).filter_map(|run| STANDARD.decode(run.get(..KEY_DIGITS_MIN)?).ok());
    (2..5).any(has_header) || starts.any(|start| has_der_key(&start))
}

/// Each of these formats is one sequence that begins with a small version number, or with the name of a
/// password-based cipher. No certificate does.
fn has_der_key(mut bytes: &[u8]) -> bool {
    loop {
        let (length, body) = match bytes {
            [0x30, 0x82, high, low, body @ ..] => (u16::from_be_bytes([*high, *low]), body),
            [0x30, 0x81, length, body @ ..] | [0x30, length @ 0..=0x7f, body @ ..] => {
                ((*length).into(), body)
            }
            _ => return false,
        };
        if matches!(
            body,
            [2, 1, 0 | 1, 0x30, _, 6, ..]
                | [2, 1, 0, 2, 0x41..=0xff, ..]
                | [2, 1, 1, 4, 0x1c..=0x42, ..]
                | [2, 1, 3, 0x30, 0x82, ..]
                | [0x30, _, 6, _, 0x2a, 0x86, 0x48, 0x86, 0xf7, 0x0d, 1, 5 | 12, ..]
        ) {
            return true;
        }
        bytes = body.get(length.into()..).unwrap_or_default();
    }
}
