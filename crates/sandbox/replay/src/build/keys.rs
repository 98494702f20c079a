//! Recognises private keys, because every host in the fleet can read a bundle.

use memchr::memmem;

/// Finds a key in PEM form anywhere in a file, or a whole file that is a key in DER or PKCS #12 form.
pub fn holds_private_key(bytes: &[u8]) -> bool {
    // A program that merely parses keys has this text too, but no line of the key follows it there.
    let is_header = |at: usize| {
        let rest = &bytes[at + b"PRIVATE KEY".len()..];
        let rest = rest.strip_prefix(b" BLOCK").unwrap_or(rest);
        let Some(rest) = rest.strip_prefix(b"-----") else { return false };
        let is_break = |byte: &&u8| byte.is_ascii_whitespace() || b"\\nr".contains(byte);
        let body = rest.iter().skip_while(is_break);
        body.take(8).filter(|byte| byte.is_ascii_alphanumeric() || b"+/-:".contains(byte)).count()
            == 8
            && !rest.trim_ascii_start().starts_with(b"-")
    };
    memmem::find_iter(bytes, b"PRIVATE KEY").any(is_header) || is_der_key(bytes)
}

/// Each of these formats is one sequence that begins with a small version number. No certificate does.
fn is_der_key(bytes: &[u8]) -> bool {
    let (length, body) = match bytes {
        [0x30, 0x82, high, low, body @ ..] => (u16::from_be_bytes([*high, *low]), body),
        [0x30, 0x81, length, body @ ..] | [0x30, length @ 0..=0x7f, body @ ..] => {
            ((*length).into(), body)
        }
        _ => return false,
    };
    let is_key = matches!(
        body,
        [2, 1, 0, 0x30, _, 6, ..]
            | [2, 1, 0, 2, 0x41..=0xff, ..]
            | [2, 1, 1, 4, 0x1c..=0x42, ..]
            | [2, 1, 3, 0x30, 0x82, ..]
    );
    is_key && usize::from(length) == body.len()
}
