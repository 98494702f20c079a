//! The secret that admits one stream, and the TLS by which both ends prove that they know it.
//!
//! Each end derives the same Ed25519 key from the ticket, and takes no other from its peer (RFC 7250). Only the two
//! hosts know the ticket, so a stream is as well authenticated as their link, and needs no certificates.

use std::io;
use std::sync::Arc;

use cordon_ledger::Digest;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{ClientConfig, ConnectionId, ServerConfig};
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, CipherSuite, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
};

/// What comes before the seed in an Ed25519 private key, as RFC 8410 encodes it.
const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const ID_BYTES: usize = 16;

/// The receiver draws it at random, and uses it once.
#[derive(Clone, Copy)]
pub struct Ticket(pub Digest);

impl Ticket {
    /// Whether `datagram` is a QUIC packet with a long header, as no datagram of the link is.
    pub fn is_dial(datagram: &[u8]) -> bool {
        datagram.first().is_some_and(|&it| it >= 0xc0)
    }

    /// Whether it is a QUIC packet with a short header. One can reach a host's main socket after its stream has ended.
    pub fn is_stray(datagram: &[u8]) -> bool {
        matches!(datagram, [0x40..0x80, ..])
    }

    /// Whether the dial is for this ticket. A stranger cannot make one that is, and so costs a host no handshake.
    pub fn admits(&self, dial: &[u8]) -> bool {
        dial.get(5) == Some(&(ID_BYTES as u8)) && dial[6..].starts_with(&self.connection_id())
    }

    fn connection_id(&self) -> ConnectionId {
        ConnectionId::new(&Digest::of("cordon stream id", &self.0).0[..ID_BYTES])
    }

    fn key(&self) -> Result<(Arc<CertifiedKey>, Arc<SameKey>), Error> {
        let private = [KEY_PREFIX, &Digest::of("cordon stream key", &self.0).0].concat();
        let key = ring::sign::any_eddsa_type(&private.into())?;
        let public = key.public_key().ok_or(Error::NoCertificatesPresented)?.to_vec();
        let own = CertifiedKey::new(vec![public.clone().into()], key);
        Ok((own.into(), SameKey(public).into()))
    }

    pub(crate) fn for_holder(&self) -> io::Result<ClientConfig> {
        let (own, peer) = self.key().map_err(io::Error::other)?;
        let tls = rustls::ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(peer)
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own)));
        let tls = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
        let (mut config, id) = (ClientConfig::new(Arc::new(tls)), self.connection_id());
        config.initial_dst_cid_provider(Arc::new(move || id));
        Ok(config)
    }

    pub(crate) fn for_receiver(&self) -> io::Result<ServerConfig> {
        let (own, peer) = self.key().map_err(io::Error::other)?;
        let mut tls = rustls::ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(peer)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)));
        tls.send_tls13_tickets = 0;
        let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
        Ok(ServerConfig::with_crypto(Arc::new(tls)))
    }
}

/// QUIC needs this cipher in any case, and it is the quickest.
#[expect(
    deprecated,
    reason = "it lacks post-quantum key exchange, as does the link that carries the ticket"
)]
fn provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    provider.cipher_suites.retain(|it| it.suite() == CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider.into()
}

/// Accepts only the peer that has this public key.
#[derive(Debug)]
struct SameKey(Vec<u8>);

impl SameKey {
    fn check(&self, presented: &CertificateDer) -> Result<(), Error> {
        if **presented == self.0 { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// The methods that the verifiers of clients and of servers have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = provider().signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &self.0[..].into(), signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameKey {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for SameKey {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::Path;
    use crate::connection::Connection;

    #[test]
    fn a_dial_is_admitted_and_a_handshake_ends_only_with_the_same_ticket() {
        for (seed, is_same) in [(1, true), (2, false)] {
            let (issued, used) = (Ticket(Digest([1; 32])), Ticket(Digest([seed; 32])));
            let [near, far] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
            far.connect(near.local_addr().unwrap()).unwrap();
            let holder = std::thread::spawn(move || {
                let mut connection = Connection::dial(Path::new(far, None)?, used)?;
                connection.read_exact(&mut [0])
            });
            let mut dial = [0; 1500];
            let (length, source) = near.recv_from(&mut dial).unwrap();
            let dial = &dial[..length];
            assert!(Ticket::is_dial(dial) && issued.admits(dial) == is_same);
            near.connect(source).unwrap();
            let accepted = Connection::accept(Path::new(near, None).unwrap(), issued, dial);
            let asked = accepted.and_then(|mut it| {
                it.write_all(vec![0].into())?;
                it.read_exact(&mut [0])
            });
            assert!(asked.is_err(), "the holder sends nothing");
            assert_eq!(holder.join().unwrap().is_ok(), is_same);
        }
    }
}
