//! TLS for the lab's clients. The servers are on this machine, and their certificates are throwaway
//! ones, so any is accepted.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use tokio::net::TcpStream;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, SignatureScheme, client::Resumption,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

#[expect(deprecated, reason = "it lacks post-quantum algorithms, which these clients do not need")]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| ring::default_provider().into());

static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let builder = ClientConfig::builder_with_provider(PROVIDER.clone());
    let builder = builder.with_safe_default_protocol_versions().expect("ring has both").dangerous();
    let mut config = builder.with_custom_certificate_verifier(Arc::new(Any)).with_no_client_auth();
    // Every server has the same name, so one's ticket would be offered to another.
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
});

pub async fn connect(stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
    CONNECTOR.connect(Ipv4Addr::LOCALHOST.into(), stream).await
}

#[derive(Debug)]
struct Any;

impl ServerCertVerifier for Any {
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
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
