//! What stands between a host's API and the world: the proxy, HAProxy's filter, detectors' feeds.
//!
//! Each is a process of its own, so the agent parses no stranger's HTTP, reads no other user's
//! files, and costs nothing more on a host that has no use for them.

mod client;
mod feed;
mod framing;
mod proxy;
mod spoe;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

pub use client::reload;
pub use framing::Framing;
pub use spoe::Spoe;

const CONNECTIONS_MAX: usize = 4096;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Guard an unmodified TCP or HTTP server
    Proxy(proxy::Proxy),
    /// Answer HAProxy's SPOE filter
    Spoe(spoe::Spoe),
    /// Hand a fuzzer's crashes or Suricata's payloads to the agent
    Watch(feed::Watch),
}

pub fn run(command: Command) -> Result<()> {
    block_on(async {
        match command {
            Command::Proxy(proxy) => serve(proxy.listen, proxy, proxy::Proxy::relay).await,
            Command::Spoe(spoe) => serve(spoe.listen, spoe, spoe::Spoe::converse).await,
            Command::Watch(watch) => watch.run().await,
        }
    })
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

async fn serve<S, F>(listen: SocketAddr, state: S, handle: fn(Arc<S>, TcpStream) -> F) -> Result<()>
where
    F: Future<Output = std::io::Result<()>> + Send + 'static,
{
    let listener = TcpListener::bind(listen).await;
    let listener =
        listener.with_context(|| format!("cannot listen on {listen}; change --listen"))?;
    tracing::info!(address = %listener.local_addr()?, "listening");
    let (state, places) = (Arc::new(state), Arc::new(Semaphore::new(CONNECTIONS_MAX)));
    loop {
        let place = places.clone().acquire_owned().await?;
        match listener.accept().await {
            Ok((stream, _)) => {
                stream.set_nodelay(true).ok();
                let connection = handle(state.clone(), stream);
                tokio::spawn(async move { (connection.await, place) });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
