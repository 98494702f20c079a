//! Where the time went: a bar for each outbreak's phases, a bar for what the cores did, and the tables.

use maud::{Markup, html};

use super::{chart::ticks, milliseconds, number};
use crate::breakdown::{Breakdown, Phase, Table, Timed};
use crate::history::CORE_USES;

/// For each stretch of a bar: the phase that ends it, and its name in the chart's key.
const STRETCHES: [(Phase, &str); 8] = [
    (Phase::Recorded, "server's report"),
    (Phase::Evidence, "making evidence"),
    (Phase::Witnessed, "witnesses"),
    (Phase::Admitted, "members' replays"),
    (Phase::FirstHost, "confirmation"),
    (Phase::NineTenthsOfHosts, "gossip to 90%"),
    (Phase::LastHost, "gossip to the last"),
    (Phase::All, "arming"),
];

const LEFT: f64 = 270.0;
const WIDTH: f64 = 610.0;

pub fn sections(breakdown: &Breakdown) -> Markup {
    let figures = [phases(breakdown), None, Some(cores(breakdown)), None, None];
    html! {
        @for (table, figure) in breakdown.tables().iter().zip(figures) {
            section { h2 { (table.title) } p { (table.note) } (figure.unwrap_or_default()) (rows(table)) }
        }
    }
}

fn rows(table: &Table) -> Markup {
    html! {
        table {
            tr { @for (column, it) in table.headings.iter().enumerate() { th.text[column == 0] { (it) } } }
            @for row in &table.rows {
                tr { @for (column, it) in row.iter().enumerate() { td.text[column == 0] { (it) } } }
            }
        }
    }
}

/// How long each stretch took. One whose end is unknown is counted in the next.
fn lengths(outbreak: &Timed) -> [f64; 8] {
    let (mut reached, first) = (0.0, outbreak.ms(Phase::FirstHost).unwrap_or(f64::INFINITY));
    STRETCHES.map(|(phase, _)| {
        // A slow member may have reached its phase after the confirmation.
        let cap = if phase < Phase::FirstHost { first } else { f64::INFINITY };
        let end = outbreak.ms(phase).map(|ms| ms.min(cap)).filter(|ms| ms.is_finite());
        let length = (end.unwrap_or(reached) - reached).max(0.0);
        reached += length;
        length
    })
}

fn phases(breakdown: &Breakdown) -> Option<Markup> {
    let median = |stretch: usize| {
        let mut all = Vec::from_iter(breakdown.outbreaks.iter().map(|it| lengths(it)[stretch]));
        all.sort_by(f64::total_cmp);
        all.get(all.len() / 2).copied()
    };
    let (bars, total) = (breakdown.slowest(), |it: &Timed| lengths(it).iter().sum::<f64>());
    let limit = |it: &Timed| it.phases.get(&Phase::All).map_or(0.0, |it| it.limit_ms);
    let longest = bars.iter().map(|it| total(it).max(limit(it))).reduce(f64::max)?.max(1.0);
    let row = if bars.len() > 4 { 18.0 } else { 40.0 };
    let (x, bottom) = (|ms: f64| LEFT + WIDTH * ms / longest, row * bars.len() as f64);
    Some(html! {
        svg viewBox={ "0 0 960 " (bottom + 26.0) } role="img" aria-label="Time in each phase" {
            @for tick in ticks(longest, 8.0) {
                line.grid x1=(x(tick)) x2=(x(tick)) y1="0" y2=(bottom) {}
                text.tick x=(x(tick)) y=(bottom + 18.0) text-anchor="middle" { (number(tick)) " ms" }
            }
            @for (position, outbreak) in bars.iter().enumerate() {
                @let (top, lengths) = (row * position as f64, lengths(outbreak));
                @let name = |it: usize| format!("{}: {}", STRETCHES[it].1, milliseconds(Some(lengths[it])));
                (bar(&outbreak.name(), (top, row), "s", &lengths.map(|ms| x(ms) - LEFT), &name))
                line.limit x1=(x(limit(outbreak))) x2=(x(limit(outbreak))) y1=(top) y2=(top + row) {}
                text.note x=(x(total(outbreak).max(limit(outbreak))) + 8.0) y=(top + row / 2.0 + 4.0) {
                    (milliseconds(outbreak.ms(Phase::All)))
                }
            }
        }
        ul.key {
            @for (stretch, (_, name)) in STRETCHES.iter().enumerate() {
                li { i class={ "s" (stretch) } {} (name) b { (milliseconds(median(stretch))) } }
            }
        }
        p { small { "The key gives medians. The line across each bar is its limit." } }
    })
}

fn cores(breakdown: &Breakdown) -> Markup {
    const ROW: f64 = 26.0;
    let loads = breakdown.mean_loads();
    html! {
        svg viewBox={ "0 0 960 " (ROW * loads.len() as f64) } role="img" aria-label="What the cores did" {
            @for (position, (name, load)) in loads.iter().enumerate() {
                @let title = |it: usize| format!("{}: {:.0}%", CORE_USES[it], load.percent[it]);
                (bar(name, (ROW * position as f64, ROW), "c", &load.percent.map(|it| WIDTH * it / 100.0), &title))
            }
        }
        ul.key { @for (position, name) in CORE_USES.iter().enumerate() { li { i class={ "c" (position) } {} (name) } } }
    }
}

/// Part n of the bar has the class `class` and n, and the tooltip `title(n)`.
fn bar(
    label: &str,
    (top, height): (f64, f64),
    class: &str,
    widths: &[f64],
    title: &dyn Fn(usize) -> String,
) -> Markup {
    html! {
        text.tick x=(LEFT - 8.0) y=(top + height / 2.0 + 4.0) text-anchor="end" { (label) }
        @for (part, width) in widths.iter().enumerate() {
            @let from = LEFT + widths[..part].iter().sum::<f64>();
            rect class={ (class) (part) } x=(from) y=(top + 2.0) width=(width) height=(height - 4.0) {
                title { (title(part)) }
            }
        }
    }
}
