//! `cordon log` and `cordon explain`. Neither ever shows a captured input.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Context, Result};
use cordon_ledger::{Backed, Entry, HostId, LogIndex, Order, Signature, Standing};
use cordon_sandbox::Fault;
use serde::Serialize;

use crate::Session;

#[derive(Clone, Serialize)]
pub(crate) struct Line {
    pub index: LogIndex,
    hash: String,
    pub kind: &'static str,
    summary: String,
    signers: Vec<HostId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    service: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    standing: Option<&'static str>,
}

#[derive(Serialize)]
pub(crate) struct Log {
    pub entries: Vec<Line>,
}

#[derive(Serialize)]
pub(crate) struct Explanation {
    /// For a request: what a current host with no override answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    verdict: Option<&'static str>,
    entries: Vec<Explained>,
    /// The request's faults that the log has no signature for.
    uncertified: Vec<Fault>,
}

#[derive(Serialize)]
struct Explained {
    #[serde(flatten)]
    line: Line,
    faults: Vec<Fault>,
    reporters: Vec<HostId>,
}

impl Session {
    pub(crate) fn log(&self, from: LogIndex) -> Log {
        let indices = from.0.max(1)..=self.chain().last().0.0;
        Log { entries: indices.filter_map(|index| self.line(LogIndex(index))).collect() }
    }

    pub(crate) fn line(&self, index: LogIndex) -> Option<Line> {
        let (block, entry) = self.history.entry(index)?;
        let (_, hash, _) = block.entries().find(|entry| entry.0 == index)?;
        let service = entry.signature().map(|signature| self.name_of(signature.build).to_owned());
        let standing = entry.signature().map(|signature| self.standing(signature, index));
        let summary = match entry {
            Entry::Signature(Signature { build, bug }) => {
                format!("{}, bug {}", self.name_of(*build), hex::encode(&bug[..6]))
            }
            Entry::Accept(accept) => format!("host {} sits in epoch {}", accept.host, accept.epoch),
            Entry::Replace { host, .. } => format!("host {host} loses its seat"),
            Entry::Draw { .. } => "the term is over".to_owned(),
            Entry::Order(signed) => self.describe(&signed.order),
        };
        let (hash, kind, signers) = (hash.to_string(), entry.kind(), block.signers().collect());
        Some(Line { index, hash, kind, summary, signers, service, standing })
    }

    fn name_of(&self, build: cordon_ledger::BuildId) -> &str {
        self.chain().services().build(build).map_or("unknown", |build| &build.module.name)
    }

    fn standing(&self, signature: Signature, index: LogIndex) -> &'static str {
        let service = self.chain().services().get(self.name_of(signature.build));
        match (self.chain().standing(signature), service) {
            (Standing::NoSuchBuild, _) | (_, None) => "retired",
            (Standing::Enforced(at), Some(service)) if at == index => match service {
                _ if service.active != signature.build => "staged",
                _ if service.observe_only => "observed",
                _ => "in_force",
            },
            _ => "revoked",
        }
    }

    /// All that an operator must know before sealing it.
    pub(crate) fn describe(&self, order: &Order) -> String {
        let host = |record: &cordon_ledger::HostRecord| {
            let seat = if record.eligible() { "eligible" } else { "not eligible" };
            format!("{} ({}, {seat})", record.address(), hex::encode(&record.identity().0[..8]))
        };
        match order {
            Order::Enrol(module) => format!("{}, build {}", module.name, module.digest),
            Order::Activate { build, .. } => {
                format!("the staged build of {}", self.name_of(*build))
            }
            Order::Retire { service } => service.clone(),
            Order::Observe { service, only } => {
                format!("{service} {}", if *only { "on" } else { "off" })
            }
            Order::Revoke(index) | Order::Allow(index) => format!("entry {index}"),
            Order::Rotate { .. } => "a new committee".to_owned(),
            Order::Join { first, hosts } => {
                let hosts = (first.0..=u32::MAX).zip(hosts);
                let hosts = hosts.map(|(id, record)| format!("host {id} at {}", host(record)));
                hosts.collect::<Vec<_>>().join(", ")
            }
            Order::Update { host: id, record } => format!("host {id} at {}", host(record)),
            Order::Leave(id) => format!("host {id}"),
        }
    }

    pub(crate) fn explain_entry(&mut self, index: LogIndex) -> Result<Explanation> {
        Ok(Explanation {
            verdict: None,
            entries: vec![self.explained(index)?],
            uncertified: Vec::new(),
        })
    }

    pub(crate) fn explain_request(&mut self, service: &str, request: &[u8]) -> Result<Explanation> {
        let service = *self.chain().services().get(service).with_context(|| {
            format!(
                "no service named `{service}` is enrolled; `cordon status` lists those that are"
            )
        })?;
        let program = self.program(service.active)?;
        let mut faults = program.explain(request)?;
        let build = self.chain().services().build(service.active).context("no such build")?.clone();
        let entry = |bug| build.enforced.get(&bug).or(build.revoked.get(&bug)).copied();
        let outcome = program.screen(request)?;
        let mut entries = Vec::new();
        let names: BTreeSet<_> = outcome.names(|bug| entry(*bug).is_some()).collect();
        for index in names.into_iter().filter_map(entry) {
            // Where this request trips it, which may not be where the captured one did.
            let faults = faults.extract_if(.., |fault| entry(fault.bug) == Some(index)).collect();
            entries.push(Explained { faults, ..self.explained(index)? });
        }
        let unchecked = outcome.may_hide_a_bug(|bug| build.revoked.contains_key(bug))
            || (outcome.over_budget && program.blocks_unchecked());
        let blocks = entries.iter().any(|entry| entry.line.standing == Some("in_force"))
            || (unchecked && !build.enforced.is_empty() && !service.observe_only);
        let verdict = Some(if blocks { "block" } else { "allow" });
        Ok(Explanation { verdict, entries, uncertified: faults })
    }

    fn explained(&mut self, index: LogIndex) -> Result<Explained> {
        let last = self.chain().last().0;
        let line = self.line(index).with_context(|| format!("give an entry from 1 to {last}"))?;
        let (mut faults, mut reporters) = (Vec::new(), Vec::new());
        if let Some(signature) = self.history.entry(index).and_then(|(_, entry)| entry.signature())
        {
            let (program, then) = (self.program(signature.build)?, self.history.before(index));
            self.fetch_cases([(signature, index)], |case| {
                let Ok(backed) = Backed::verify(case, &then) else { return false };
                faults = program.explain(&backed.case().input).unwrap_or_default();
                faults.retain(|fault| fault.bug == signature.bug);
                reporters = backed.case().reporters().filter(|_| !faults.is_empty()).collect();
                !faults.is_empty()
            });
        }
        Ok(Explained { line, faults, reporters })
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:>6}  {:9}  {}", self.index, self.kind, self.summary)?;
        self.standing.map_or(Ok(()), |standing| write!(f, ": {}", standing.replace('_', " ")))?;
        writeln!(f)
    }
}

impl fmt::Display for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.entries.iter().try_for_each(|line| line.fmt(f))
    }
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.verdict.map_or(Ok(()), |verdict| writeln!(f, "verdict: {verdict}"))?;
        let all =
            |hosts: &[HostId]| hosts.iter().map(|host| format!(" {host}")).collect::<String>();
        for Explained { line, faults, reporters } in &self.entries {
            writeln!(f, "entry {}", line.to_string().trim())?;
            faults.iter().try_for_each(|fault| writeln!(f, "  fault      {fault}"))?;
            match (line.standing, reporters.as_slice()) {
                (None, _) => {}
                (_, []) => writeln!(f, "  no host that answers has the evidence")?,
                _ => writeln!(f, "  reporters {}", all(reporters))?,
            }
            writeln!(f, "  signers   {}", all(&line.signers))?;
        }
        self.uncertified.iter().try_for_each(|fault| {
            writeln!(f, "{}: {fault}", if fault.tolerated { "tolerated" } else { "no signature" })
        })
    }
}
