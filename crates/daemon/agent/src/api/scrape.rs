//! Serves `/metrics` on a TCP port, because Prometheus cannot scrape a Unix socket.
//!
//! Nothing else is served on this port, and it has a thread of its own. Whoever can reach the port
//! can therefore neither call the API nor delay the guard.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::api::{responses, views};
use crate::limits::{ACCEPT_RETRY, SCRAPE_CACHE_LIFETIME, SCRAPE_CONNECTIONS_MAX, SCRAPE_TIMEOUT};
use crate::niceness::leave_real_time;
use crate::shared::Agent;

pub(crate) fn start(agent: Arc<Agent>, address: SocketAddr) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind(address)).with_context(|| {
        format!("cannot listen on {address}; free that TCP port, or change `metrics`")
    })?;
    let serve = move || {
        leave_real_time();
        runtime.block_on(serve(&agent, listener))
    };
    std::thread::Builder::new().name("metrics".into()).spawn(serve)?;
    Ok(())
}

async fn serve(agent: &Agent, listener: TcpListener) {
    let (mut connections, mut reading) = (JoinSet::new(), None::<(Instant, Bytes)>);
    loop {
        if connections.len() == SCRAPE_CONNECTIONS_MAX {
            connections.join_next().await;
        }
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        reading.take_if(|(at, _)| at.elapsed() > SCRAPE_CACHE_LIFETIME);
        let (_, text) =
            reading.get_or_insert_with(|| (Instant::now(), views::metrics(agent).into())).clone();
        let answer = hyper::service::service_fn(move |request: hyper::Request<_>| {
            std::future::ready(Ok::<_, Infallible>(
                match (request.method(), request.uri().path()) {
                    (&Method::GET, "/metrics") => responses::metrics(text.clone()),
                    _ => responses::refuse(StatusCode::NOT_FOUND, "not_found", "use GET /metrics"),
                },
            ))
        });
        let mut http = hyper::server::conn::http1::Builder::new();
        let serving = http.keep_alive(false).serve_connection(TokioIo::new(stream), answer);
        connections.spawn(tokio::time::timeout(SCRAPE_TIMEOUT, serving));
    }
}
