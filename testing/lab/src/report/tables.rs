//! The promises, the outbreaks and the costs, as tables.

use maud::{Markup, html};

use super::{milliseconds, number};
use crate::checker::IMMUNE_WITHIN;
use crate::outcome::{Outbreak, Outcome, Promise, SlowHost, millis};

fn wording(promise: Promise) -> (&'static str, &'static str) {
    match promise {
        Promise::Certified => ("Certified", "2f+1 signers, f+1 reporters and a real bug"),
        Promise::OneLog => ("One log", "the same entries, in order, with no gaps"),
        Promise::Durable => ("Durable", "nothing saved or confirmed changes or vanishes"),
        Promise::Deadline => ("Deadline", "confirmed in 1 s, on every host in 2 s"),
        Promise::LogDeadline => ("Log deadline", "in one log in 1 s, in every log in 2 s"),
        Promise::CatchUp => ("Catch-up", "a host that comes back is current in 5 s"),
        Promise::NoFalseBlock => ("No false block", "every legitimate request passes"),
        Promise::VariantsBlocked => ("Variants blocked", "even those that no reporter saw"),
        Promise::ExplicitBusy => ("Explicit busy", "nothing is silently refused or lost"),
    }
}

pub fn promises(outcome: &Outcome) -> Markup {
    html! {
        section {
            h2 { "The promises" }
            ul.promises {
                @for (promise, held) in &outcome.promises {
                    @let (name, meaning) = wording(*promise);
                    @if outcome.untested.contains(promise) {
                        li.untested { b { "– " (name) } span { "Not tested: " (promise.untested_because()) } }
                    } @else {
                        li.broken[!held] { b { (if *held { "✓ " } else { "✗ " }) (name) } span { (meaning) } }
                    }
                }
            }
            @for (promise, breaches) in &outcome.breaches {
                h3.bad { (wording(*promise).0) ": " (number(breaches.count as f64)) " in all" }
                ul { @for text in &breaches.first { li { (text) } } }
            }
        }
    }
}

pub fn outbreaks(outcome: &Outcome) -> Markup {
    let headings = [
        "Reporters",
        "Protected",
        "Confirmed",
        "Half",
        "99%",
        "Last host",
        "Rounds",
        "Ordered",
        "Last log",
    ];
    html! {
        section {
            h2 { "Outbreaks" }
            table {
                tr { th.text { "#" } th.text { "Bug, and faults in force" } th { "At" } @for heading in headings { th { (heading) } } }
                @for (position, outbreak) in outcome.outbreaks.iter().enumerate() {
                    tr.bad[outbreak.deadline_applies && !outbreak.in_time] {
                        td.text { (position + 1) }
                        td.text { (outbreak.service) "/" (outbreak.bug) }
                        td { (format!("{:.1} s", outbreak.at_s)) }
                        td { (number(outbreak.reporters as f64)) }
                        td { (number(outbreak.installed as f64)) " of " (number(outbreak.healthy as f64)) }
                        td { (milliseconds(outbreak.confirm_ms)) }
                        td { (milliseconds(outbreak.immunity_ms.p50)) }
                        td { (milliseconds(outbreak.immunity_ms.p99)) }
                        td { b { (milliseconds(outbreak.immunity_ms.max)) } }
                        td { (outbreak.rounds.map_or("–".into(), |rounds| rounds.to_string())) }
                        td { (milliseconds(outbreak.ordered_ms)) }
                        td { (milliseconds(outbreak.logged_ms.max)) }
                    }
                    @let circumstances = circumstances(outbreak);
                    @if !circumstances.is_empty() {
                        tr.note { td {} td.text colspan=(headings.len() + 2) { small { (circumstances) } } }
                    }
                }
            }
        }
    }
}

/// The slowest hosts of the whole run, among the outbreaks that have no excuse.
pub fn slowest(outcome: &Outcome) -> Markup {
    const ROWS_MAX: usize = 12;
    let timed = outcome.timed_with_numbers();
    let mut rows: Vec<(u32, &SlowHost)> = timed
        .flat_map(|(n, outbreak)| outbreak.slowest.iter().map(move |host| (n, host)))
        .collect();
    let took = |host: &SlowHost| host.immunity_ms.unwrap_or(f64::INFINITY);
    rows.sort_by(|a, b| took(b.1).total_cmp(&took(a.1)));
    let known = |ms: Option<f64>| ms.map_or("–".into(), |ms| milliseconds(Some(ms)));
    let headings = ["Host", "Machine", "Packet reached its socket", "Packet read", "Protected"];
    html! {
        @if !rows.is_empty() {
            section {
                h2 { "The slowest hosts" }
                p { "Times count from the first detection. They explain a delay and never excuse it. result.json lists every late host." }
                table {
                    tr { th.text { "Outbreak" } @for heading in headings { th { (heading) } } th { "Waited for a core" } }
                    @for (outbreak, host) in rows.into_iter().take(ROWS_MAX) {
                        tr.bad[took(host) > millis(IMMUNE_WITHIN)] {
                            td.text { "#" (outbreak) }
                            td { (host.host) }
                            td { (host.place) }
                            td { (known(host.received_ms)) }
                            td { (known(host.read_ms)) }
                            td { b { (milliseconds(host.immunity_ms)) } }
                            td { (known(host.core_wait_ms)) }
                        }
                    }
                }
            }
        }
    }
}

fn circumstances(outbreak: &Outbreak) -> String {
    // The page counts all traitors together, and all junk; result.json tells the kinds apart.
    let mut faults = std::collections::BTreeMap::<&str, u32>::new();
    for (fault, hosts) in &outbreak.faults {
        *faults.entry(fault.split(':').next().unwrap_or(fault)).or_default() += hosts;
    }
    let excuse = outbreak.excuse.iter().map(|excuse| format!("excused: {excuse}"));
    let covered = outbreak.covered.then(|| "covered already".to_string());
    let members = Some(outbreak.faulty_members).filter(|&count| count > 0);
    let members = members.map(|count| format!("faulty members {count}"));
    let faults =
        faults.iter().map(|(fault, hosts)| format!("{fault} {}", number(f64::from(*hosts))));
    excuse.chain(covered).chain(members).chain(faults).collect::<Vec<_>>().join(" · ")
}

pub fn costs(outcome: &Outcome) -> Markup {
    let Outcome { cost, junk, catch_up_ms, .. } = outcome;
    let count = |count: u64| number(count as f64);
    let mut rows = vec![
        ("Cores kept busy by the hosts", format!("{:.2} of {}", cost.hosts_cores, cost.cores)),
        ("Cores kept busy by the lab", format!("{:.2}", cost.lab_cores)),
        ("The lab's worst delay in starting an event", milliseconds(Some(cost.lab_late_ms))),
        ("An idle host's own memory", format!("{:.1} MB", cost.idle_memory_mb)),
        ("The largest member, at its peak", format!("{:.0} MB", cost.member_peak_mb)),
        ("Packets sent by each host", number(cost.packets_per_host.round())),
        ("Signatures in the log", count(outcome.signatures as u64)),
        ("Committees", count(outcome.epochs as u64)),
        ("Busy replies", count(outcome.busy_replies)),
    ];
    rows.extend(
        cost.idle_cpu_percent.map(|cpu| ("An idle host's share of a core", format!("{cpu:.3}%"))),
    );
    if catch_up_ms.hosts > 0 {
        let returns = count(catch_up_ms.hosts as u64);
        rows.push((
            "The slowest catch-up",
            format!("{} of {returns} returns", milliseconds(catch_up_ms.max)),
        ));
    }
    if junk.offered > 0 {
        rows.push(("Junk reports offered", count(junk.offered)));
        rows.push(("Reports that members received", count(junk.received)));
        rows.push((
            "… queued, and refused",
            format!("{} and {}", count(junk.queued), count(junk.refused)),
        ));
    }
    if outcome.run.machines > 1 {
        rows.push(("Error between clocks, at most", format!("{} ms", cost.clock_error_ms)));
    }
    html! {
        section {
            h2 { "Costs" }
            dl { @for (name, value) in rows { div { dt { (name) } dd { (value) } } } }
        }
    }
}
