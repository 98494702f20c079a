//! `cordon dashboard`: one read-only page. The fleet is asked only while somebody is looking.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use cordon_host::{Message, Stage, Timeline};
use cordon_ledger::{HostId, LogIndex};
use http_body_util::Full;
use hyper::{Method, Response, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use rand::seq::IteratorRandom;
use serde::Serialize;

use crate::log::Line;
use crate::{Session, Status};

const PAGE: &str = include_str!("dashboard.html");
const POLICY: &str =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; connect-src 'self'";
const FRESH_FOR: Duration = Duration::from_secs(1);
const ENTRIES_SHOWN: u64 = 50;
const OUTBREAKS_SHOWN: usize = 8;
/// A timeline asks this many hosts when they enforced the signature.
const HOSTS_SAMPLED: usize = 500;

struct Dashboard {
    session: Session,
    outbreaks: BTreeMap<LogIndex, Outbreak>,
    state: Option<(Instant, Bytes)>,
}

#[derive(Serialize)]
struct State<'a> {
    status: Status,
    log: Vec<Line>,
    outbreaks: Vec<&'a Outbreak>,
}

/// In microseconds since 1970, each by the clock of the host that it happened on.
#[derive(Serialize)]
struct Outbreak {
    entry: Option<Line>,
    stages: BTreeMap<Stage, u64>,
    /// Ascending, one for each sampled host that has it.
    enforced: Vec<u64>,
    asked: usize,
    /// While hosts are missing it is asked about again, a few times.
    #[serde(skip)]
    looks: u32,
}

impl Dashboard {
    fn state(&mut self) -> Bytes {
        if let Some((_, state)) = self.state.as_ref().filter(|(at, _)| at.elapsed() < FRESH_FOR) {
            return state.clone();
        }
        let status = self.session.status();
        let is_signature = |&index: &LogIndex| {
            self.session.history.entry(index).is_some_and(|(_, entry)| entry.signature().is_some())
        };
        let newest = (1..=status.height.0).rev().map(LogIndex).filter(is_signature);
        let mut outbreaks = BTreeMap::new();
        for index in newest.take(OUTBREAKS_SHOWN).collect::<Vec<_>>() {
            let outbreak = match self.outbreaks.remove(&index) {
                Some(old) if old.looks >= 3 || old.enforced.len() == old.asked => old,
                old => self.look(index, &status, old.map_or(1, |old| old.looks + 1)),
            };
            outbreaks.insert(index, Outbreak { entry: self.session.line(index), ..outbreak });
        }
        self.outbreaks = outbreaks;
        let log = self.session.log(LogIndex(status.height.0.saturating_sub(ENTRIES_SHOWN - 1)));
        let state =
            State { status, log: log.entries, outbreaks: self.outbreaks.values().rev().collect() };
        let state = Bytes::from(serde_json::to_vec(&state).expect("views are plain data"));
        self.state.insert((Instant::now(), state)).1.clone()
    }

    fn look(&mut self, index: LogIndex, status: &Status, looks: u32) -> Outbreak {
        let up = |host: &HostId| status.unreachable.binary_search(host).is_err();
        let sample =
            self.session.chain().fleet().hosts().filter(up).sample(&mut rand::rng(), HOSTS_SAMPLED);
        let block = self.session.history.entry(index).map(|(block, _)| block);
        let members: Vec<HostId> =
            block.iter().flat_map(|b| b.committee.hosts()).filter(up).collect();
        let mut ask = |hosts: &[HostId]| -> Vec<Timeline> {
            let read = |_, message| match message {
                Message::Timeline(of, timeline) if of == index => Some(timeline),
                _ => None,
            };
            self.session
                .survey(hosts, &Message::WantTimeline(index), 1, read)
                .into_values()
                .collect()
        };
        let mut enforced: Vec<u64> = ask(&sample).iter().map(|host| host.enforced_at_us).collect();
        enforced.sort();
        let mut timelines = ask(&members);
        let named = timelines.iter().flat_map(|member| member.reporters.iter().copied());
        timelines.extend(ask(&named.filter(up).take(HOSTS_SAMPLED).collect::<Vec<_>>()));

        let mut times = BTreeMap::<Stage, Vec<u64>>::new();
        for (stage, at) in timelines.into_iter().flat_map(|timeline| timeline.stages) {
            times.entry(stage).or_default().push(at);
        }
        // The first detector's, and the median member's.
        let pick = |(stage, mut times): (Stage, Vec<u64>)| {
            times.sort();
            (stage, times[if stage <= Stage::Witnessed { 0 } else { times.len() / 2 }])
        };
        let stages = times.into_iter().map(pick).collect();
        Outbreak { entry: None, stages, enforced, asked: sample.len(), looks }
    }
}

pub(crate) fn serve(session: Session, listen: SocketAddr) -> Result<()> {
    let dashboard =
        Arc::new(Mutex::new(Dashboard { session, outbreaks: BTreeMap::new(), state: None }));
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build()?.block_on(async {
        let listener = tokio::net::TcpListener::bind(listen).await;
        let listener =
            listener.with_context(|| format!("cannot listen on {listen}; change --listen"))?;
        println!("http://{}/", listener.local_addr()?);
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(FRESH_FOR).await;
                continue;
            };
            let dashboard = dashboard.clone();
            let service =
                hyper::service::service_fn(move |request| answer(dashboard.clone(), request));
            let mut http = hyper::server::conn::http1::Builder::new();
            tokio::spawn(
                http.timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service),
            );
        }
    })
}

async fn answer(
    dashboard: Arc<Mutex<Dashboard>>,
    request: hyper::Request<hyper::body::Incoming>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let (status, kind, body) = match (request.method(), request.uri().path()) {
        (&Method::GET, "/") => (200, "text/html; charset=utf-8", PAGE.into()),
        (&Method::GET, "/state") => {
            let state = move || dashboard.lock().expect("a panic aborts").state();
            (200, "application/json", tokio::task::spawn_blocking(state).await.unwrap_or_default())
        }
        _ => (404, "text/plain", "The dashboard is read-only: GET / or /state.\n".into()),
    };
    let response = Response::builder().status(status).header(header::CONTENT_TYPE, kind);
    let response = response.header(header::CONTENT_SECURITY_POLICY, POLICY);
    Ok(response.body(Full::new(body)).expect("the headers are constants"))
}
