//! Lets a client ask for a server by any bytes, as an attacker's can. rustls sends only valid names of hosts.
//!
//! So it is given a valid name of the same length, and the *odd name* replaces that both in what is sent, and in what
//! the handshake hashes.

use std::borrow::Cow;
use std::net::Ipv4Addr;

use bytes::Bytes;
use memchr::memmem;
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::hash::{Context, Hash, HashAlgorithm, Output};
use rustls::pki_types::{DnsName, ServerName};
use rustls::{SupportedCipherSuite, Tls12CipherSuite, Tls13CipherSuite};

use super::provider::Choices;

/// The longest name of a host. A longer odd name loses its last bytes, of which there are two at most.
const NAME_BYTES_MAX: usize = 253;
const CLIENT_HELLO: u8 = 1;

/// Returns the name to give to rustls, and the odd name if that is another. An address stands for no name.
pub fn split(name: Option<&Bytes>) -> (ServerName<'static>, Option<Bytes>) {
    let valid = |name: &[u8]| DnsName::try_from(name).ok().map(|it| it.to_owned().into());
    let nameless = || Ipv4Addr::LOCALHOST.into();
    let Some(name) = name else { return (nameless(), None) };
    // rustls would drop a dot at the end.
    if let Some(valid) = valid(name).filter(|_| !name.ends_with(b".")) {
        return (valid, None);
    }
    let odd = name.slice(..name.len().min(NAME_BYTES_MAX));
    (valid(&stand_in(odd.len())).unwrap_or_else(nameless), Some(odd))
}

fn stand_in(length: usize) -> Vec<u8> {
    (1..=length).map(|nth| if nth % 50 == 0 && nth < length { b'.' } else { b'q' }).collect()
}

/// Puts the odd name, if there is one, into a hello that is among these bytes.
pub fn in_records(mut bytes: Vec<u8>) -> Vec<u8> {
    let Some(name) = Choices::current_odd_name() else { return bytes };
    // The extension's type is zero, and the lengths of the extension, of its list and of the name follow.
    let lengths = [0, name.len() as u16 + 5, name.len() as u16 + 3].map(u16::to_be_bytes);
    let header = [lengths.as_flattened(), &[0, 0, name.len() as u8]].concat();
    if let Some(at) = memmem::find(&bytes, &[&header[..], &stand_in(name.len())].concat()) {
        bytes[at + header.len()..][..name.len()].copy_from_slice(&name);
    }
    bytes
}

fn in_message(bytes: &[u8]) -> Cow<'_, [u8]> {
    const RETRIED_HELLO: u8 = 254;
    match bytes.first() {
        Some(&(CLIENT_HELLO | RETRIED_HELLO)) => in_records(bytes.to_vec()).into(),
        _ => bytes.into(),
    }
}

/// The same suite, with a hash that sees the odd name. It is never freed.
pub fn suite_for_odd_names(suite: &SupportedCipherSuite) -> SupportedCipherSuite {
    let common = |it: &CipherSuiteCommon| CipherSuiteCommon {
        hash_provider: Box::leak(Box::new(Renaming(it.hash_provider))),
        ..*it
    };
    match *suite {
        SupportedCipherSuite::Tls12(it) => {
            let suite = Tls12CipherSuite { common: common(&it.common), ..*it };
            SupportedCipherSuite::Tls12(Box::leak(Box::new(suite)))
        }
        SupportedCipherSuite::Tls13(it) => {
            let suite = Tls13CipherSuite { common: common(&it.common), ..*it };
            SupportedCipherSuite::Tls13(Box::leak(Box::new(suite)))
        }
    }
}

struct Renaming<T>(T);

impl Hash for Renaming<&'static dyn Hash> {
    fn start(&self) -> Box<dyn Context> {
        Box::new(Renaming(self.0.start()))
    }

    fn hash(&self, bytes: &[u8]) -> Output {
        self.0.hash(&in_message(bytes))
    }

    fn output_len(&self) -> usize {
        self.0.output_len()
    }

    fn algorithm(&self) -> HashAlgorithm {
        self.0.algorithm()
    }
}

impl Context for Renaming<Box<dyn Context>> {
    fn fork_finish(&self) -> Output {
        self.0.fork_finish()
    }

    fn fork(&self) -> Box<dyn Context> {
        Box::new(Renaming(self.0.fork()))
    }

    fn finish(self: Box<Self>) -> Output {
        self.0.finish()
    }

    fn update(&mut self, bytes: &[u8]) {
        self.0.update(&in_message(bytes));
    }
}
