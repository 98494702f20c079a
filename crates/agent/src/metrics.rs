//! Prometheus metrics. The registry is built at each scrape, so an idle host does not keep one.

use std::sync::Arc;

use cordon_host::Status;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

type Labelled<T> = Family<[(&'static str, T); 1], Counter>;

#[derive(Default)]
pub(crate) struct Traffic {
    packets_sent: Counter,
    packets_received: Counter,
    bytes_sent: Counter,
    bytes_received: Counter,
    dropped: Labelled<String>,
    pub unsent: Counter,
}

impl Traffic {
    pub fn on_sent(&self, bytes: usize) {
        self.packets_sent.inc();
        self.bytes_sent.inc_by(bytes as u64);
    }

    pub fn on_received(&self, bytes: usize) {
        self.packets_received.inc();
        self.bytes_received.inc_by(bytes as u64);
    }

    pub fn on_dropped(&self, why: impl ToString) {
        self.dropped.get_or_create(&[("reason", why.to_string())]).inc();
    }
}

#[derive(Default)]
pub(crate) struct Metrics {
    pub traffic: Arc<Traffic>,
    pub disk_errors: Counter,
    pub disk_failing: Gauge,
    checks: Labelled<&'static str>,
    holds: Labelled<&'static str>,
    detections: Labelled<&'static str>,
}

impl Metrics {
    pub fn on_check(&self, verdict: &'static str) {
        self.checks.get_or_create(&[("verdict", verdict)]).inc();
    }

    pub fn on_hold(&self, outcome: &'static str) {
        self.holds.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn on_detection(&self, status: &'static str) {
        self.detections.get_or_create(&[("status", status)]).inc();
    }

    /// `member`: whether the host has a seat.
    pub fn render(&self, status: &Status, member: bool) -> String {
        let mut registry = Registry::with_prefix("cordon");
        let traffic = &self.traffic;
        for (name, help, counter) in [
            ("packets_sent", "Datagrams sent", &traffic.packets_sent),
            ("packets_received", "Datagrams received", &traffic.packets_received),
            ("sent_bytes", "Bytes sent in datagrams", &traffic.bytes_sent),
            ("received_bytes", "Bytes received in datagrams", &traffic.bytes_received),
            ("packets_unsent", "Datagrams that the socket refused", &traffic.unsent),
            ("disk_errors", "Failed writes and syncs of the store", &self.disk_errors),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "disk_failing",
            "Whether the store cannot be written",
            self.disk_failing.clone(),
        );
        registry.register("packets_dropped", "Datagrams dropped unread", traffic.dropped.clone());
        registry.register("checks", "Requests put to the guard", self.checks.clone());
        registry.register(
            "holds",
            "Requests that tripped an uncertified fault",
            self.holds.clone(),
        );
        registry.register("detections", "Inputs handed in by detectors", self.detections.clone());
        register_protocol(&mut registry, status, member);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("a string takes any text");
        as_prometheus_text(&text)
    }
}

/// The library writes OpenMetrics, which leaves `_total` out of a counter's HELP and TYPE lines.
fn as_prometheus_text(open_metrics: &str) -> String {
    let counters = open_metrics
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    let rename =
        |text: String, name| text.replace(&format!(" {name} "), &format!(" {name}_total "));
    counters.fold(open_metrics.replace("# EOF\n", ""), rename)
}

fn register_protocol(registry: &mut Registry, status: &Status, member: bool) {
    let (presence, counts) = (status.presence, status.counts);
    for (name, help, value) in [
        ("reports_received", "Reports that reached this member", counts.reports_received),
        ("reports_queued", "Reports put in the replay queue", counts.reports_queued),
        ("reports_refused", "Reports answered with a busy reply", counts.reports_refused),
        ("reports_rejected", "Reports that were too few, forged or false", counts.reports_rejected),
        ("replays", "Replays run for peers", counts.replays),
        ("bans", "Hosts caught lying", counts.bans),
        ("forged_blocks", "Blocks whose certificate did not verify", status.forged_blocks),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, help, value) in [
        (
            "ready",
            "Whether this host is enrolled, current and in touch",
            status.not_ready.is_none().into(),
        ),
        ("isolated", "Whether this host hears from no other", presence.isolated.into()),
        ("log_entries", "Entries in the log", presence.entries.0),
        ("log_certificates", "Certificates in the log", presence.height.0),
        ("epoch", "The sitting committee's number", presence.epoch.0),
        ("member", "Whether this host has a seat", member.into()),
        ("paused", "Whether this host is a member that cannot confirm", presence.paused.into()),
        ("rotation_stalled", "Whether the last draw was given up", status.rotation_stalled.into()),
        ("overridden", "Whether a local override is in force", presence.overridden.into()),
        ("modules_missing", "Whether this host lacks an enrolled module", presence.fetching.into()),
        ("disk_lost", "Whether this host is recovering from a loss of data", presence.lost.into()),
        (
            "pending_entries",
            "Entries that this member has checked and the log lacks",
            status.pending as u64,
        ),
        ("cases_missing", "Evidence that this host has yet to copy", status.cases_missing as u64),
        ("replay_queue", "Replays waiting", status.queued as u64),
        (
            "pursuits",
            "Signatures that this host is trying to get certified",
            status.pursuing as u64,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}
