//! TLS for the lab's clients. The servers are on this machine, and their certificates are throwaway
//! ones, so any is accepted.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use cordon_sandbox::AnyServer;
use tokio::net::TcpStream;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::{ClientConfig, client::Resumption};
use tokio_rustls::{TlsConnector, client::TlsStream};

#[expect(deprecated, reason = "it lacks post-quantum algorithms, which these clients do not need")]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| ring::default_provider().into());

static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let builder = ClientConfig::builder_with_provider(PROVIDER.clone());
    let builder = builder.with_safe_default_protocol_versions().expect("ring has both").dangerous();
    let mut config =
        builder.with_custom_certificate_verifier(Arc::new(AnyServer)).with_no_client_auth();
    // Every server has the same name, so one's ticket would be offered to another.
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
});

pub async fn connect(stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
    CONNECTOR.connect(Ipv4Addr::LOCALHOST.into(), stream).await
}
