//! What a request that trips a fault can cost the guard, in a service that was written to be slow.
//!
//!     cargo bench -p cordon-sandbox --bench faults

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Instant;

const SOURCE: &str = include_str!("../tests/cases/slow.c");

fn main() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    println!("| 64 KB, in ms: best of three | Over budget | Just within it |\n|---|---|---|");
    for (line, text) in (1..).zip(SOURCE.lines()).filter(|(_, text)| text.starts_with("    CASE("))
    {
        let request = |times: u16| [&[line][..], &times.to_be_bytes(), &[0; 65_533]].concat();
        let all: Vec<_> = (0..=u16::MAX).collect();
        let most =
            all.partition_point(|times| !program.screen(&request(*times)).unwrap().over_budget);
        let [endless, within] = [u16::MAX, (most - 1) as u16].map(request).map(|request| {
            let times = [(); 3].map(|()| {
                let start = Instant::now();
                program.screen(&request).unwrap();
                start.elapsed().as_millis()
            });
            times.into_iter().min().unwrap()
        });
        println!("| {} | {endless} | {within} |", text.split('"').nth(1).unwrap());
    }
}
