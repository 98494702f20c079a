//! `report.html`: one page with no scripts and nothing to fetch.

mod chart;
mod spread;
mod tables;
mod time;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::breakdown::Breakdown;
use crate::facts::Facts;
use crate::history::Run;
use crate::outcome::{Attacks, Outbreak, Outcome, Servers};

pub fn page(facts: &Facts, outcome: &Outcome, breakdown: &Breakdown) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Cordon: " (facts.run.scenario) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                (header(outcome))
                @for figure in [spread::worm(facts), spread::immunity(outcome)] {
                    (figure.unwrap_or_default())
                }
                (time::sections(breakdown))
                (tables::promises(outcome))
                @if !outcome.outbreaks.is_empty() { (tables::outbreaks(outcome)) (tables::slowest(outcome)) }
                (tables::costs(outcome))
                footer { "Every host was a real process. The bugs are planted, and the worm is bookkeeping." }
            }
        }
    };
    page.into_string()
}

fn header(outcome: &Outcome) -> Markup {
    let Run { scenario, hosts, datacenters, committee, seed, machines, wan_rtt_ms, loss, .. } =
        &outcome.run;
    let worst = |figure: fn(&Outbreak) -> Option<f64>| {
        outcome
            .median_and_worst(figure)
            .map_or("–".into(), |[_, worst]| milliseconds(Some(worst)))
    };
    let (timed, broken) = (outcome.timed().count(), outcome.breaches.len());
    let among = if timed > 1 { format!(", worst of {timed}") } else { String::new() };
    let out_of = |whole: u64| format!("of {}", number(whole as f64));
    let mut tiles = vec![
        ("Time to confirm", worst(|o| o.confirm_ms), format!("to a certificate{among}")),
        (
            "Time to immunity",
            worst(|o| o.protected_ms),
            format!("to the last host or server{among}"),
        ),
        ("Time to the log", worst(|o| o.ordered_ms), format!("to the first host's log{among}")),
        ("Hosts infected", number(outcome.infected as f64), out_of(u64::from(*hosts))),
        (
            "Legitimate blocked",
            number(outcome.legit.blocked as f64),
            out_of(outcome.legit.sent) + " requests",
        ),
    ];
    if let Servers { attacks: Attacks { sent: sent @ 1.., allowed, .. }, attacks_ran_on, .. } =
        outcome.servers
    {
        let note = out_of(sent) + " on armed servers";
        let stopped = sent - allowed - attacks_ran_on;
        tiles.push(("Attacks stopped", number(stopped as f64), note.clone()));
        tiles.push(("Attacks that ran on", number(attacks_ran_on as f64), note));
    }
    html! {
        header {
            p.eyebrow { "Cordon lab · " (scenario) }
            h1.bad[broken > 0] {
                @match broken {
                    0 if outcome.untested.is_empty() => "Every promise held",
                    0 => { "No promise broke, and " (outcome.untested.len()) " went untested" },
                    1 => "A promise broke",
                    _ => { (broken) " promises broke" },
                }
            }
            p {
                (number(f64::from(*hosts))) " hosts in " (datacenters) " datacenters up to " (wan_rtt_ms) " ms apart"
                @if *loss > 0.0 { ", losing " (number(loss * 100.0)) "% of packets" }
                " · a committee of " (committee) " · " (outcome.cost.cores) " cores"
                @if *machines > 1 { " on " (machines) " machines" }
                " · seed " (seed)
            }
            ul.tiles { @for (name, value, note) in tiles { li { span { (name) } b { (value) } span { (note) } } } }
        }
    }
}

/// With commas between thousands, and no more than two decimals.
fn number(value: f64) -> String {
    let text = crate::outcome::round(value, 2).to_string();
    let mut grouped = text.clone();
    let digits = text.find('.').unwrap_or(text.len());
    (1..digits)
        .rev()
        .filter(|at| (digits - at).is_multiple_of(3))
        .for_each(|at| grouped.insert(at, ','));
    grouped
}

fn milliseconds(ms: Option<f64>) -> String {
    match ms.filter(|ms| ms.is_finite()) {
        Some(ms @ ..10.0) => format!("{ms:.1} ms"),
        Some(ms) => format!("{} ms", number(ms.round())),
        None => "never".into(),
    }
}
