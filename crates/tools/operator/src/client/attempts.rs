//! What came of asking each address, so that an error can say what was tried.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use crate::limits::{ATTEMPTS_MAX, ATTEMPTS_NAMED};

const ANSWERED: &str = "answered, but is not current or cannot reach this machine";

/// Further addresses are not recorded once there are [`ATTEMPTS_MAX`].
#[derive(Default)]
pub(crate) struct Attempts(BTreeMap<SocketAddr, String>);

impl Attempts {
    pub fn on_sent(&mut self, to: SocketAddr, error: Option<io::Error>) {
        if self.0.get(&to).map_or(self.0.len() < ATTEMPTS_MAX, |outcome| outcome != ANSWERED) {
            self.0.insert(to, error.map_or("no answer".into(), |it| format!("cannot send: {it}")));
        }
    }

    pub fn on_answer(&mut self, from: SocketAddr) {
        self.0.entry(from).and_modify(|outcome| *outcome = ANSWERED.into());
    }

    /// One line for each outcome, and one for each of `seeds` whose name cannot be looked up.
    pub fn describe(&self, local: Option<SocketAddr>, seeds: &[String]) -> String {
        let mut by_outcome = BTreeMap::<&str, Vec<String>>::new();
        for (address, outcome) in &self.0 {
            by_outcome.entry(outcome).or_default().push(address.to_string());
        }
        let mut text =
            local.map_or("Tried:".into(), |local| format!("Tried, by UDP from {local}:"));
        for (outcome, mut addresses) in by_outcome {
            let more = addresses.split_off(ATTEMPTS_NAMED.min(addresses.len())).len();
            addresses.extend((more > 0).then(|| format!("and {more} more")));
            text += &format!("\n  {}: {outcome}", addresses.join(", "));
        }
        for seed in seeds {
            if let Err(error) = seed.to_socket_addrs() {
                text += &format!("\n  {}: {error}", seed.escape_default());
            }
        }
        text
    }
}
