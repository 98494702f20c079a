//! The certificate that the supervisor shows, as a client or as a back end.
//!
//! Nobody here has a recorded certificate's key. So the proof of it is a fixed text, which the replay library accepts
//! from the TLS library alone. `runtime/replay/tls.c` has that side.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use memchr::memmem;
use rustls::SignatureScheme::{self, *};
use rustls::client::ResolvesClientCert;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{DigitallySignedStruct, Error, SignatureAlgorithm};

use super::Terms;

/// It is signed by a key that was thrown away, names `localhost`, and has the serial number that spells `cordon`.
const STAND_IN: &[u8] = include_bytes!("stand-in.der");
const PROOF: &[u8] = b"cordon has no key";

/// A kind of key, by the bytes in a certificate that only its public key has.
#[derive(Debug)]
struct KeyKind(&'static [u8], SignatureAlgorithm, &'static [SignatureScheme]);

#[rustfmt::skip]
static KEY_KINDS: [KeyKind; 6] = [
    KeyKind(b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00\x03", SignatureAlgorithm::RSA,
        &[RSA_PSS_SHA256, RSA_PSS_SHA384, RSA_PSS_SHA512, RSA_PKCS1_SHA256, RSA_PKCS1_SHA384]),
    KeyKind(b"\x06\x05\x2b\x81\x04\x00\x22\x03", SignatureAlgorithm::ECDSA, &[ECDSA_NISTP384_SHA384]),
    KeyKind(b"\x06\x05\x2b\x81\x04\x00\x23\x03", SignatureAlgorithm::ECDSA, &[ECDSA_NISTP521_SHA512]),
    KeyKind(b"\x06\x03\x2b\x65\x70\x03\x21", SignatureAlgorithm::ED25519, &[ED25519]),
    KeyKind(b"\x06\x03\x2b\x65\x71\x03\x3a", SignatureAlgorithm::ED448, &[ED448]),
    KeyKind(b"\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03", SignatureAlgorithm::ECDSA, &[ECDSA_NISTP256_SHA256]),
];

/// What the replay library is to make of a certificate. The handshake's random bytes tell it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Standing {
    /// The server judges it, as it would any stranger's.
    Stranger = b'u',
    /// It verified on the real server, which may trust more issuers than its build does.
    Verified = b'v',
    StandIn = b's',
}

#[derive(Debug)]
pub struct Identity {
    pub standing: Standing,
    key: Option<Arc<CertifiedKey>>,
    was_asked_for: AtomicBool,
}

impl Identity {
    pub fn new(terms: &Terms, may_stand_in: bool) -> Self {
        let (standing, key) = match terms.certificate.as_deref().and_then(certified_key) {
            Some(key) if terms.is_unverified => (Standing::Stranger, Some(key)),
            Some(key) => (Standing::Verified, Some(key)),
            None if may_stand_in => (Standing::StandIn, certified_key(STAND_IN)),
            None => (Standing::Stranger, None),
        };
        Self { standing, key, was_asked_for: AtomicBool::new(false) }
    }

    pub fn was_lacking(&self) -> bool {
        self.was_asked_for.load(Ordering::Relaxed) && self.key.is_none()
    }

    pub fn has_stood_in(&self) -> bool {
        self.was_asked_for.load(Ordering::Relaxed) && self.standing == Standing::StandIn
    }
}

fn certified_key(certificate: &[u8]) -> Option<Arc<CertifiedKey>> {
    let kind = KEY_KINDS.iter().find(|it| memmem::find(certificate, it.0).is_some())?;
    Some(Arc::new(CertifiedKey::new(vec![certificate.to_vec().into()], Arc::new(MissingKey(kind)))))
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.was_asked_for.store(true, Ordering::Relaxed);
        self.key.clone()
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.key.clone()
    }
}

#[derive(Debug)]
struct MissingKey(&'static KeyKind);

impl SigningKey for MissingKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        Some(Box::new(Proof(*self.0.2.iter().find(|it| offered.contains(it))?)))
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        self.0.1
    }
}

#[derive(Debug)]
struct Proof(SignatureScheme);

impl Signer for Proof {
    fn sign(&self, _: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(PROOF.into())
    }

    fn scheme(&self) -> SignatureScheme {
        self.0
    }
}

/// Accepts every server, and parses no certificate. It is only for a server with a throwaway key, as in a replay or the lab.
#[derive(Debug)]
pub struct AnyServer;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        // A server that has a choice signs soonest with a curve.
        let usual = KEY_KINDS.iter().rev().flat_map(|it| it.2).copied();
        // These are for a key that is itself of RSA-PSS.
        usual.chain([0x0809, 0x080a, 0x080b].map(SignatureScheme::from)).collect()
    }
}
