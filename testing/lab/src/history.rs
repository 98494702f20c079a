//! The history of a run: what every client sent and got back, and every fault.
//!
//! The checker reads nothing else, so a run can be checked again, or merged, from its files alone.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Microseconds since the run began, on the clock of the machine in place 0.
pub type Micros = i64;
pub const SECOND: Micros = 1_000_000;

pub type HostId = u32;

/// A signature's position in [`Record::Wanted`].
pub type WantedId = usize;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature {
    pub service: String,
    pub bug: String,
}

impl Signature {
    pub fn new(service: &str, bug: &str) -> Self {
        Self { service: service.into(), bug: bug.into() }
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.service, self.bug)
    }
}

/// One line of `history.jsonl`. Lines are in no particular order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    pub t: Micros,
    /// The machine that recorded it.
    pub place: u32,
    #[serde(flatten)]
    pub record: Record,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Run(Run),
    /// Every signature that an outbreak may need, in ascending order.
    Wanted {
        signatures: Vec<Signature>,
    },
    /// This machine's hosts are all ready.
    Ready {
        cores: u32,
    },
    /// The scenario's clock starts.
    Began {},
    /// How far this machine's clock is from place 0's, and a bound on that figure's error.
    Clock {
        offset_us: i64,
        error_us: i64,
    },
    /// The lab harmed these hosts. `t` is just before the fault took effect.
    Fault {
        cause: Cause,
        kind: FaultKind,
        hosts: Vec<HostId>,
    },
    /// The fault is over for these hosts, and the log stands at `height`.
    Healed {
        cause: Cause,
        hosts: Vec<HostId>,
        height: u64,
    },
    /// A healed host was ready, had the log up to the height that it was healed at, and enforced
    /// every signature that the lab then knew to be confirmed.
    CaughtUp {
        host: HostId,
    },
    /// A host exited, and the lab had not asked it to.
    Died {
        host: HostId,
        how: String,
    },
    /// This machine has done its part of a step's start, `late_us` after it was due.
    Played {
        step: usize,
        late_us: Micros,
    },
    View(View),
    /// Bugs that exist and that the lab has released. The signature of any other bug is a fake.
    Truth {
        service: String,
        bugs: Vec<String>,
    },
    Outbreak {
        outbreak: u32,
        service: String,
        bug: String,
        doubling_ms: Option<u64>,
        /// How long a warm sandbox takes to replay one of its inputs.
        #[serde(default)]
        replay_us: Micros,
    },
    /// `POST detections`; `needs` are the signatures that cover the input.
    Detection {
        call: Call,
        needs: Vec<String>,
    },
    /// `POST check`.
    Check {
        call: Call,
    },
    /// An entry as `host` showed it. Each machine records each distinct version once.
    Entry {
        host: HostId,
        entry: Entry,
    },
    /// A signature that was confirmed and not yet in the host's log. Each distinct version is
    /// recorded once.
    Confirmed {
        host: HostId,
        confirmation: Confirmation,
    },
    /// The indexes and hashes in one reply to `GET log`. Most hosts give the same page, so it is
    /// recorded once and readings refer to its `id`.
    Page {
        id: String,
        from: u64,
        entries: Vec<(u64, String)>,
    },
    Reading(Reading),
    /// By `t`, the guards of these hosts enforced this signature.
    Enforcing {
        hosts: Vec<HostId>,
        signature: WantedId,
    },
    /// By `t`, these hosts had installed the log up to `height`.
    Installed {
        hosts: Vec<HostId>,
        height: u64,
    },
    Delivery(Delivery),
    /// When hosts that were slow to answer the last sweep had enforced an outbreak, from their shared memory. The
    /// tables of times use this, and the checker does not.
    Unread {
        outbreak: u32,
        enforced: Vec<(HostId, Micros)>,
    },
    /// At `t`, the host's real server had every signature that the host enforced, the outbreak's included.
    Armed {
        outbreak: u32,
        host: HostId,
    },
    /// The lab gave up waiting for that.
    Unarmed {
        outbreak: u32,
        host: HostId,
    },
    /// At `t` the attacked detector's report reached its agent, and at `recorded` the recording did.
    Report {
        outbreak: u32,
        host: HostId,
        recorded: Micros,
    },
    Cores {
        samples: Vec<CoreSample>,
    },
    /// A host says that the signature at `index` reached `stage` at `t`.
    Milestone {
        host: HostId,
        index: u64,
        stage: String,
    },
    Rotation {
        error: Option<String>,
    },
    /// `cordon upgrade` was started at `t`.
    Deploy {
        took_us: Micros,
        error: Option<String>,
    },
    /// What this machine's hosts have in their `data` at the end.
    Disk {
        eligible_max_kb: u64,
        others_max_kb: u64,
    },
    Audit {
        problems: Vec<String>,
    },
    /// CPU time so far on this machine.
    Cpu {
        lab_us: u64,
        hosts_us: u64,
    },
    /// A hypervisor took this much of the machine's time in the last second.
    Stolen {
        percent: u64,
    },
    /// The hosts' own memory before the first event.
    IdleMemory {
        hosts: u32,
        total_kb: u64,
        max_kb: u64,
    },
    PeakMemory {
        member_kb: u64,
        ordinary_kb: u64,
        lab_kb: u64,
    },
    /// Sums of this machine's hosts' `/metrics` counters.
    Counters {
        members: Counters,
        ordinary: Counters,
    },
    /// What this machine's liars counted.
    Lies {
        junk_offered: u64,
        junk_answered: u64,
        busy_replies: u64,
        other: u64,
    },
    LostServer(LostServer),
    /// The run stopped waiting for this place, which had failed or fallen far behind. That excuses none of its hosts.
    LeftOut {
        place: u32,
        why: String,
    },
    /// This machine could not go on.
    Failed {
        error: String,
    },
    /// This machine's history is complete.
    Finished {},
}

/// A real server that would not start, or that broke. Its host is asked through its guard from then on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostServer {
    pub service: String,
    pub host: HostId,
    pub why: String,
}

impl fmt::Display for LostServer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "host {}'s server of `{}` {}", self.host, self.service, self.why)
    }
}

/// What a core can spend its time on. Sending counts as programs and the kernel.
pub const CORE_USES: [&str; 6] =
    ["programs", "kernel", "network interrupts", "disk", "idle", "stolen"];

/// A time, the ticks that a machine's cores spent on each of [`CORE_USES`] since the sample before,
/// and how many threads were running or ready to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CoreSample(pub Micros, pub [u32; 6], pub u32);

pub type Counters = BTreeMap<String, f64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub scenario: String,
    pub hosts: u32,
    pub datacenters: u32,
    pub committee: u32,
    pub seed: u64,
    pub machines: u32,
    pub wan_rtt_ms: u64,
    /// The delay came from the network, not from the lab.
    pub wan_outside: bool,
    pub loss: f64,
}

/// What pairs a fault with its healing: the scenario's step, or the machine that went silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Step(usize),
    Machine(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Crashed,
    Paused,
    Cut,
    /// Something outside the lab cut the host's machine off, or cut its power.
    Outside,
    /// With the kind of lie, such as `traitor: stall`.
    Lying(String),
    Infected,
}

impl FaultKind {
    /// Whether what the host says can still be believed. A host that is only absent cannot mislead.
    pub fn stays_correct(&self) -> bool {
        !matches!(self, Self::Lying(_) | Self::Infected)
    }

    pub fn stops_answers(&self) -> bool {
        matches!(self, Self::Crashed | Self::Paused | Self::Outside)
    }

    /// Whether the host is afterwards the same correct process that it was before.
    pub fn keeps_memory(&self) -> bool {
        matches!(self, Self::Paused | Self::Cut)
    }

    pub fn label(&self) -> &str {
        match self {
            Self::Crashed => "crashed",
            Self::Paused => "paused",
            Self::Cut => "cut off",
            Self::Outside => "lost with its machine",
            Self::Lying(lie) => lie,
            Self::Infected => "infected",
        }
    }
}

/// The committee as one correct host sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub height: u64,
    pub epoch: u64,
    pub committee: Vec<HostId>,
    /// The members in the order in which they would lead. Only a member reports this.
    pub leaders: Vec<HostId>,
}

impl View {
    /// Whether this view is newer than `known`. At the same height, it is newer only if it names
    /// other leaders.
    pub fn supersedes(&self, known: &Self) -> bool {
        let (new, old) = ((self.epoch, self.height), (known.epoch, known.height));
        let other_leaders = !self.leaders.is_empty() && self.leaders != known.leaders;
        known.committee.is_empty() || new > old || (new == old && other_leaders)
    }
}

/// A request to a host, sent at the line's `t`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub host: HostId,
    pub purpose: Purpose,
    /// `service/bug/variant` or `service/legit/file`.
    pub input: String,
    pub bytes: usize,
    pub took_us: Micros,
    pub reply: Reply,
    /// It went to the host's real server, and not to its API.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub live: bool,
    /// The server made the attack's fault harmless, but could not undo its request.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ran_on: bool,
}

impl Call {
    pub fn service(&self) -> &str {
        self.input.split('/').next().unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// A variant that reporters may see: a detection, or an attack by the worm.
    Outbreak(u32),
    /// A variant of that outbreak's bug that no reporter ever sees.
    Unseen(u32),
    Legit,
    Backlog,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Reported,
    /// `entry` is `None` while the signature is confirmed and not yet in the log.
    Covered {
        entry: Option<u64>,
    },
    NotAnExploit,
    Busy {
        retry_after_s: Option<u64>,
    },
    CatchingUp,
    Allow,
    /// The guard cannot vouch for the request.
    Unchecked {
        reason: String,
    },
    /// The same, because the request waited too long for a worker.
    NotReplayed,
    /// `entry` is `None` as for `Covered`, or if the service's policy blocks a request that cannot
    /// be checked.
    Block {
        entry: Option<u64>,
        /// The guard reported the request by itself, and waited for the signature.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        held: bool,
    },
    Other {
        status: u16,
        body: String,
    },
    /// No connection could be made.
    Refused,
    /// The connection broke, or the answer never came.
    Silence {
        error: String,
    },
}

impl Reply {
    /// Whether the request reaches the service. The lab's clients fail open, which is the harder case for
    /// every promise about attacks.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Allow | Self::Unchecked { .. } | Self::NotReplayed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub hash: String,
    pub kind: String,
    pub signers: Vec<HostId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub service: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bug: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reporters: Option<Vec<HostId>>,
    pub certificate: Option<u64>,
    pub epoch: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signers_epoch: Option<u64>,
    pub round: Option<u32>,
}

impl Entry {
    /// The service and the bug, if it is a signature.
    pub fn signature(&self) -> Option<(&str, &str)> {
        let [service, bug] = [&self.service, &self.bug].map(|name| name.as_deref().unwrap_or(""));
        (self.kind == "signature").then_some((service, bug))
    }

    pub fn to_signature(&self) -> Option<Signature> {
        self.signature().map(|(service, bug)| Signature::new(service, bug))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmation {
    pub signature: Signature,
    pub signers: Vec<HostId>,
    /// The host's epoch when it was read. The signers were members in that epoch or an earlier one.
    pub epoch: u64,
}

/// What a ready host answered to `GET status` and `GET confirmed`, and to `GET log` just after.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    pub host: HostId,
    pub height: u64,
    pub head: String,
    pub pages: Vec<String>,
    /// For each wanted signature that is unordered, or is in a part of the log that was not read
    /// before: when the host began to enforce it, and when it logged it.
    pub times: Vec<(WantedId, Micros, Option<Micros>)>,
    /// Part of the sweep that ends the run.
    pub last: bool,
}

/// How an outbreak's signature reached one of a machine's slowest hosts, which enforced it at `t`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub outbreak: u32,
    pub host: HostId,
    /// When the kernel received the packet that brought it, and when the host read that packet.
    pub received: Option<Micros>,
    pub read: Option<Micros>,
    /// How long the host's engine waited for a core, from the start of the outbreak until `t`.
    pub core_wait_us: Option<u64>,
}

pub fn read(path: &Path) -> Result<Vec<Line>> {
    let parse = |(number, text): (usize, String)| {
        let damaged = || format!("line {} of {} is damaged", number + 1, path.display());
        serde_json::from_str(&text).with_context(damaged)
    };
    let texts: Vec<_> = open(path)?.lines().collect::<Result<_, _>>()?;
    texts.into_par_iter().enumerate().map(parse).collect()
}

/// Writes the lines of several histories, each once: place 0's holds the others' too.
pub fn merge(paths: &[PathBuf], into: &Path) -> Result<()> {
    let (mut merged, mut seen) = (String::new(), HashSet::new());
    for path in paths {
        for text in open(path)?.lines() {
            let text = text?;
            if seen.insert(blake3::hash(text.as_bytes())) {
                merged.extend([&text, "\n"]);
            }
        }
    }
    std::fs::write(into, merged).with_context(|| format!("cannot write {}", into.display()))
}

fn open(path: &Path) -> Result<BufReader<File>> {
    let advice = || format!("cannot read {}: give the `--out` folder of a run", path.display());
    Ok(BufReader::new(File::open(path).with_context(advice)?))
}
