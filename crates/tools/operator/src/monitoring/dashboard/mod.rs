//! `cordon dashboard`: one read-only page. The fleet is asked only while somebody is looking.
//!
//! One thread asks the fleet and publishes a [`Snapshot`]. Requests only search the latest one, so
//! the page stays quick however many hosts there are, and however many do not answer.

mod snapshot;
mod timings;

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::Full;
use hyper::http::uri::Authority;
use hyper::{Method, Response, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::sync::watch;

use crate::client::session::Session;
use crate::limits;
use crate::monitoring::dashboard::snapshot::{Collector, Snapshot};

const PAGE: &str = include_str!("page.html");
const POLICY: &str =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; connect-src 'self'";

#[derive(Clone)]
struct Feed {
    latest: watch::Receiver<Option<Arc<Snapshot>>>,
    /// Asks for another snapshot. The channel holds one request, and further ones are dropped.
    wanted: SyncSender<()>,
}

impl Feed {
    fn start(session: Session) -> Result<Self> {
        let ((publish, latest), (wanted, requests)) = (watch::channel(None), sync_channel(1));
        std::thread::Builder::new().spawn(move || {
            let mut collector = Collector::new(session);
            let survey = || Arc::new(collector.collect());
            survey_on_demand(&requests, limits::DASHBOARD_PAUSE, survey, |latest| {
                drop(publish.send_replace(latest))
            });
        })?;
        Ok(Self { latest, wanted })
    }

    async fn state(mut self, search: &str) -> Option<Bytes> {
        self.wanted.try_send(()).ok();
        let is_fresh = |it: &Option<Arc<Snapshot>>| {
            it.as_ref().is_some_and(|it| it.taken.elapsed() < limits::DASHBOARD_STALE_AFTER)
        };
        let snapshot = self.latest.wait_for(is_fresh).await.ok()?.clone()?;
        serde_json::to_vec(&snapshot.search(search)).ok().map(Bytes::from)
    }
}

/// Publishes a new survey for each request. An open page asks every 2 s, so if three times `pause`
/// passes with no request, no page is open. The last survey is then withdrawn, so that the next
/// page waits for a new one instead of showing stale data.
fn survey_on_demand<T>(
    requests: &Receiver<()>,
    pause: Duration,
    mut survey: impl FnMut() -> T,
    publish: impl Fn(Option<T>),
) {
    while requests.recv().is_ok() {
        loop {
            publish(Some(survey()));
            std::thread::sleep(pause);
            if requests.recv_timeout(2 * pause).is_err() {
                break;
            }
        }
        publish(None);
    }
}

pub(crate) fn serve(session: Session, listen: SocketAddr) -> Result<()> {
    let feed = Feed::start(session)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = tokio::net::TcpListener::bind(listen).await;
        let listener =
            listener.with_context(|| format!("cannot listen on {listen}; change --listen"))?;
        println!("http://{}/", listener.local_addr()?);
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(limits::DASHBOARD_PAUSE).await;
                continue;
            };
            let feed = feed.clone();
            let service = hyper::service::service_fn(move |request| answer(feed.clone(), request));
            let mut http = hyper::server::conn::http1::Builder::new();
            tokio::spawn(
                http.timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service),
            );
        }
    })
}

/// Whether a `Host` header is an IP address or `localhost`. Any other name may be a hostile web
/// page's own, which its DNS has pointed at this machine so that the page can read the answer.
fn is_direct(host: &[u8]) -> bool {
    Authority::try_from(host).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    })
}

async fn answer(
    feed: Feed,
    request: hyper::Request<hyper::body::Incoming>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let host = request.headers().get(header::HOST);
    let (status, kind, body) = match (request.method(), request.uri().path()) {
        _ if !host.is_some_and(|host| is_direct(host.as_bytes())) => {
            (403, "text/plain", "Open the dashboard by its IP address, or as localhost.\n".into())
        }
        (&Method::GET, "/") => (200, "text/html; charset=utf-8", PAGE.into()),
        (&Method::GET, "/state") => {
            let mut query = form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes());
            let search = query.find(|(key, _)| key == "q").unwrap_or_default().1.into_owned();
            (200, "application/json", feed.state(&search).await.unwrap_or_default())
        }
        _ => (404, "text/plain", "The dashboard is read-only: GET / or /state.\n".into()),
    };
    let response = Response::builder().status(status).header(header::CONTENT_TYPE, kind);
    let response = response.header(header::CONTENT_SECURITY_POLICY, POLICY);
    Ok(response.body(Full::new(body)).expect("the headers are constants"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_and_localhost_are_served() {
        for host in ["127.0.0.1:7480", "192.0.2.7", "[::1]:7480", "LocalHost:80"] {
            assert!(is_direct(host.as_bytes()), "{host}");
        }
        for host in ["", "a.example:7480", "localhost.a.example", "127.0.0.1.a.example"] {
            assert!(!is_direct(host.as_bytes()), "{host}");
        }
    }

    #[test]
    fn a_survey_is_withdrawn_once_nobody_is_looking() {
        let ((wanted, requests), (publish, published)) = (sync_channel(1), sync_channel(0));
        std::thread::spawn(move || {
            survey_on_demand(&requests, Duration::ZERO, || "survey", |it| publish.send(it).unwrap())
        });
        for _page_view in 0..2 {
            wanted.send(()).unwrap();
            assert_eq!(published.recv(), Ok(Some("survey")));
            assert_eq!(published.recv(), Ok(None));
        }
    }
}
