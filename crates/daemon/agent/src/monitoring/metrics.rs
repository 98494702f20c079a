//! Prometheus metrics. The registry is built at each scrape, so an idle host does not keep one.

use std::sync::Arc;
use std::time::Duration;

use cordon_host::{Census, CensusRow, Status};
use cordon_ledger::{Services, Signature};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type Labelled<T> = Family<[(&'static str, T); 1], Counter>;
/// Counters that are labelled with the service and one other label.
type ByService = Family<[(&'static str, String); 2], Counter>;

struct Latencies(Family<[(&'static str, String); 1], Histogram>);

impl Default for Latencies {
    /// The buckets run from 25 µs, a small request, to 1.6 s, which is longer than any request is
    /// held.
    fn default() -> Self {
        Self(Family::new_with_constructor(|| Histogram::new(exponential_buckets(25e-6, 4.0, 9))))
    }
}

fn count(family: &ByService, service: &str, (label, value): (&'static str, &str), by: u64) {
    family.get_or_create(&[("service", service.into()), (label, value.into())]).inc_by(by);
}

/// The counters of the network, which the engine updates.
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

    /// A stream counts only the bytes of its build.
    pub fn on_streamed_out(&self, bytes: usize) {
        self.bytes_sent.inc_by(bytes as u64);
    }

    pub fn on_streamed_in(&self, bytes: usize) {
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
    pub sandbox_unavailable: Gauge,
    pub signatures_observed: Gauge,
    checks: ByService,
    check_seconds: Latencies,
    holds: Labelled<&'static str>,
    detections: ByService,
    server_faults: ByService,
    pub servers_refused: Counter,
}

impl Metrics {
    pub fn on_check(&self, service: &str, verdict: &str, took: Duration) {
        count(&self.checks, service, ("verdict", verdict), 1);
        let labels = [("service", service.into())];
        self.check_seconds.0.get_or_create(&labels).observe(took.as_secs_f64());
    }

    /// Counts a check whose caller left before it was replayed.
    pub fn on_abandoned_check(&self, service: &str) {
        count(&self.checks, service, ("verdict", "abandoned"), 1);
    }

    pub fn on_hold(&self, outcome: &'static str) {
        self.holds.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn on_detection(&self, service: &str, status: &str) {
        count(&self.detections, service, ("status", status), 1);
    }

    pub fn on_server_fault(&self, service: &str, outcome: &str, times: u64) {
        count(&self.server_faults, service, ("outcome", outcome), times);
    }

    /// Renders all the metrics as text. `member` is whether the host is on the committee, and
    /// `blocks` gives the service, the signature and the number of requests that the signature has
    /// blocked.
    pub fn render(
        &self,
        status: &Status,
        member: bool,
        blocks: &[(String, Signature, u64)],
        (services, census): (&Services, &Census),
    ) -> String {
        let mut registry = Registry::with_prefix("cordon");
        let traffic = &self.traffic;
        for (name, help, counter) in [
            ("packets_sent", "Datagrams sent", &traffic.packets_sent),
            ("packets_received", "Datagrams received", &traffic.packets_received),
            ("sent_bytes", "Bytes sent in datagrams", &traffic.bytes_sent),
            ("received_bytes", "Bytes received in datagrams", &traffic.bytes_received),
            (
                "packets_unsent",
                "Datagrams dropped because a send failed or a send queue was full",
                &traffic.unsent,
            ),
            (
                "disk_errors",
                "Failed writes and syncs of the store and the key folder",
                &self.disk_errors,
            ),
            ("servers_refused", "Connections of servers beyond the limit", &self.servers_refused),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "disk_failing",
            "Whether the store or the key folder cannot be written",
            self.disk_failing.clone(),
        );
        registry.register(
            "packets_dropped",
            "Datagrams received and dropped, by reason",
            traffic.dropped.clone(),
        );
        registry.register("checks", "Requests checked by the guard", self.checks.clone());
        registry.register(
            "server_faults",
            "Faults in this host's servers, by outcome",
            self.server_faults.clone(),
        );
        registry.register(
            "holds",
            "Requests held for a decision on an undecided fault, by outcome",
            self.holds.clone(),
        );
        registry.register(
            "detections",
            "Inputs received from detectors, by outcome",
            self.detections.clone(),
        );
        registry.register(
            "check_duration_seconds",
            "Time from reading a request to its verdict",
            self.check_seconds.0.clone(),
        );
        for (name, help, gauge) in [
            (
                "sandbox_unavailable",
                "Whether this machine lacked something that replays need, at the start",
                &self.sandbox_unavailable,
            ),
            (
                "signatures_observed",
                "Single signatures that this host counts, and does not enforce",
                &self.signatures_observed,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        let by_signature = ByService::default();
        for (service, signature, blocked) in blocks {
            count(&by_signature, service, ("bug", &signature.short_name()), *blocked);
        }
        registry.register("signature_blocks", "Requests that a signature blocked", by_signature);
        // Prometheus would miss a first ended worker, if the series began with it.
        for outcome in ["worker_ended", "ran_on", "crashed"] {
            services.iter().for_each(|(name, _)| self.on_server_fault(name, outcome, 0));
        }
        register_protocol(&mut registry, status, member);
        register_servers(&mut registry, services, census);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("a string takes any text");
        as_prometheus_text(&text)
    }
}

/// Converts OpenMetrics, which the library writes, to the Prometheus text format. The latter has no
/// `# EOF` line, and includes `_total` in a counter's HELP and TYPE lines.
fn as_prometheus_text(open_metrics: &str) -> String {
    let counters = open_metrics
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    let rename =
        |text: String, name| text.replace(&format!(" {name} "), &format!(" {name}_total "));
    counters.fold(open_metrics.replace("# EOF\n", ""), rename)
}

fn register_servers(registry: &mut Registry, services: &Services, census: &Census) {
    let [version, observed, retired, running, armed, detecting] =
        std::array::from_fn(|_| Family::<Vec<(&str, String)>, Gauge>::default());
    version.get_or_create(&vec![("version", census.version.clone())]).set(1);
    for (name, service) in services.iter() {
        let labels = vec![("service", name.into())];
        observed.get_or_create(&labels).set(service.observe_only.into());
        let is_retired = |it: &CensusRow| it.retired_engine && it.service == Some(service.active);
        retired.get_or_create(&labels).set(census.rows.iter().any(is_retired).into());
    }
    // The empty row is for servers of no known service. With it, every host has these metrics.
    for row in [CensusRow::default()].iter().chain(&census.rows) {
        let service =
            row.service.and_then(|it| services.build(it)).map(|it| it.module.name.clone());
        let build = row.build.map_or("not_enrolled".into(), |it| it.0.to_string());
        let labels = vec![("service", service.unwrap_or_default()), ("build", build)];
        running.get_or_create(&labels).set(row.running.into());
        armed.get_or_create(&labels).set(row.armed.into());
        detecting.get_or_create(&labels).set(row.detecting.into());
    }
    for (name, help, family) in [
        ("agent_version", "Always 1, with the agent's version as a label", version),
        ("service_observed", "Whether the service is only observed", observed),
        (
            "service_retired_engine",
            "Whether the service is unprotected until it is upgraded",
            retired,
        ),
        ("servers_running", "Servers that are linked to this agent", running),
        (
            "servers_armed",
            "Servers of an enrolled build that stop all that this host enforces",
            armed,
        ),
        (
            "servers_detecting",
            "Servers of an enrolled build that have every check armed",
            detecting,
        ),
    ] {
        registry.register(name, help, family);
    }
}

fn register_protocol(registry: &mut Registry, status: &Status, member: bool) {
    let (presence, counts) = (status.presence, status.counts);
    for (name, help, value) in [
        ("reports_received", "Reports that reached this member", counts.reports_received),
        ("reports_queued", "Reports put in the replay queue", counts.reports_queued),
        ("reports_refused", "Reports answered with a busy reply", counts.reports_refused),
        ("reports_rejected", "Reports that were too few, forged or false", counts.reports_rejected),
        ("replays", "Replays run for peers", counts.replays),
        ("bans", "Hosts banned for lying", counts.bans),
        (
            "certificates_checked",
            "Certificates of confirmation from peers that were checked",
            status.certificates_checked,
        ),
        ("forged_blocks", "Blocks and certificates that did not verify", status.forged_blocks),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, help, value) in [
        (
            "ready",
            "Whether this host is enrolled, caught up and connected to its peers",
            status.not_ready.is_none().into(),
        ),
        (
            "isolated",
            "Whether this host has lost touch with the committee",
            presence.isolated.into(),
        ),
        ("log_entries", "Entries in the log", presence.entries.0),
        ("log_certificates", "Blocks in the log", presence.height.0),
        (
            "log_stalled",
            "Whether work has waited 5 s for a log that is not moving",
            presence.stalled.into(),
        ),
        (
            "unordered_signatures",
            "Signatures that are enforced and not in the log yet",
            status.unordered as u64,
        ),
        ("epoch", "The current committee's number", presence.epoch.0),
        ("member", "Whether this host is on the committee", member.into()),
        ("paused", "Whether this host is a member that cannot confirm", presence.paused.into()),
        (
            "rotation_stalled",
            "Whether the last draw of a new committee was abandoned",
            status.rotation_stalled.into(),
        ),
        ("overridden", "Whether a local override is in force", presence.overridden.into()),
        ("modules_missing", "Whether this host lacks an enrolled module", presence.fetching.into()),
        ("disk_lost", "Whether this host is recovering from a loss of data", presence.lost.into()),
        (
            "pending_entries",
            "Entries that this member has checked and that are not in the log yet",
            status.pending as u64,
        ),
        (
            "candidates_missing",
            "Candidates that this host should keep as evidence and has yet to fetch",
            status.candidates_missing as u64,
        ),
        ("replay_queue", "Replays waiting to run", status.queued as u64),
        (
            "submissions",
            "Signatures that this host is trying to get into the log",
            status.submitting as u64,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}
