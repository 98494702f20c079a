//! What one message of a session costs, as the session grows, for each way that the harness of
//! `tests/cases/sessions.c` takes its input. The last column is a whole replay of the longest input.
//!
//!     cargo bench -p cordon-sandbox --bench sessions

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::Instant;

use cordon_sandbox::Outcome;

/// Each column is the mean of the messages since the one before.
const MESSAGES: [usize; 5] = [30, 300, 1000, 3000, 10_000];
const HARNESSES: [(u8, &str); 5] = [
    (b'p', "`memchr` from a position"),
    (b's', "A cursor and an end in a struct"),
    (b'n', "An `int` that counts down"),
    (b'r', "A stand-in for `read`, 256 bytes at a time"),
    (b'c', "A copy of the whole input"),
];

fn main() {
    let source = include_str!("../tests/cases/sessions.c");
    let program = Arc::new(common::load(common::folder(source, &[]).path()));
    let columns = MESSAGES.map(|count| format!("to {count}")).join(" | ");
    println!("| µs a message | {columns} | Worst | Whole replays | KB held | One whole replay |");
    println!("|---{}|", "|---".repeat(MESSAGES.len() + 4));
    for (way, name) in HARNESSES {
        let (mut session, mut times) = (program.session(), Vec::new());
        session.feed(&[way]).unwrap();
        for number in 0..MESSAGES[4] {
            let message = format!("FROM sender{number}@example.org\n");
            let start = Instant::now();
            assert_eq!(session.feed(message.as_bytes()).unwrap(), Outcome::default());
            times.push(start.elapsed().as_secs_f64() * 1e6);
        }
        let means = [0].iter().chain(&MESSAGES).zip(MESSAGES).map(|(from, to)| {
            format!("{:.0}", times[*from..to].iter().sum::<f64>() / (to - from) as f64)
        });
        let (means, worst) = (means.collect::<Vec<_>>(), times.iter().fold(0.0, |a, b| b.max(a)));
        let start = Instant::now();
        program.screen(session.input()).unwrap();
        let whole = start.elapsed().as_micros();
        let (replays, held) = (session.whole_replays(), session.memory_bytes() >> 10);
        println!("| {name} | {} | {worst:.0} | {replays} | {held} | {whole} |", means.join(" | "));
    }
}
