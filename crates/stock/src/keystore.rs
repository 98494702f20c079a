//! Batches of commands.

use fastrand::Rng;

use crate::Service;
use crate::words::{beyond, near, parts, text, word};

pub const SERVICE: Service = Service {
    name: "keystore",
    bugs: &["long-value", "long-owner", "long-miss", "expired-lease"],
    generate,
};

/// For each of the first three bugs, its command and the longest argument that is safe.
const COMMANDS: [(&str, usize); 3] = [("SET", 255), ("OWN", 31), ("GET", 88)];

fn generate(rng: &mut Rng, bug: Option<&str>, bytes: usize) -> Vec<u8> {
    let bug = SERVICE.bugs.iter().position(|known| Some(*known) == bug);
    let trigger = bug.map(|bug| match COMMANDS.get(bug) {
        Some((command, limit)) => {
            let length = beyond(rng, *limit);
            format!("{command} {}\n", text(rng, ':', length))
        }
        None => format!("LEASE {}\nEXPIRE now\n", word(rng)),
    });
    let ordinary = |rng: &mut Rng| match COMMANDS.get(rng.usize(..4)) {
        Some((command, limit)) => {
            let length = near(rng, limit / 4..=limit / 2, *limit);
            format!("{command} {}\n", text(rng, ':', length))
        }
        None => format!("LEASE {}\nEXPIRE {}\n", word(rng), ["no", "now!", "60"][rng.usize(..3)]),
    };
    parts(rng, bytes, trigger, ordinary).concat().into_bytes()
}
