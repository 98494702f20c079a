//! Finds out when each block entered the log. The log holds no times, so hosts are asked when they
//! installed each block.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use cordon_host::Message;
use cordon_ledger::Height;
use rand::seq::IteratorRandom;

use crate::client::session::Session;
use crate::limits;

/// The time of each block from `first` on, in microseconds since 1970. A block is left out if no
/// host gives a time for it.
pub(crate) fn block_times(session: &mut Session, mut first: Height) -> BTreeMap<Height, u64> {
    let mut hosts = session.random_hosts(limits::BLOCK_TIME_HOSTS);
    hosts
        .extend(session.members().into_iter().sample(&mut rand::rng(), limits::BLOCK_TIME_MEMBERS));
    // Only archivists have the times of old blocks, which other hosts prune.
    hosts.extend(
        session.chain().archivists().iter().sample(&mut rand::rng(), limits::BLOCK_TIME_HOSTS),
    );
    let mut times = BTreeMap::new();
    while first <= session.chain().height() && !hosts.is_empty() {
        let answers = session.survey(
            &hosts,
            &Message::WantTimes(first),
            limits::QUICK_PASSES,
            |_, message| match message {
                Message::Times(from, times) if from == first => Some(times),
                _ => None,
            },
        );
        for offset in 0..Message::TIMES_MAX {
            let claims = answers.values().filter_map(|times| *times.get(offset)?).collect();
            times
                .extend(lower_quartile(claims).map(|time| (Height(first.0 + offset as u64), time)));
        }
        hosts = answers.into_keys().collect();
        first.0 += Message::TIMES_MAX as u64;
    }
    times
}

/// Picks a time from the hosts' claims. A host that joined or caught up later gives too late a
/// time, which rules out the median, and a liar may give too early a time, which rules out the
/// minimum.
fn lower_quartile(mut claims: Vec<u64>) -> Option<u64> {
    claims.sort();
    claims.get(claims.len() / 4).copied()
}

/// Formats a time such as `2027-01-31T09:30:00Z`. Returns `None` for one that no working clock
/// would give.
pub(crate) fn format_time(us: u64) -> Option<String> {
    const YEAR_9000: Duration = Duration::from_secs(7030 * 365 * 86_400);
    let since = Some(Duration::from_micros(us)).filter(|since| *since < YEAR_9000)?;
    Some(humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since).to_string())
}
