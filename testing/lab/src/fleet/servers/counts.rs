//! Learns from a host's metrics whether its server stopped an input.
//!
//! A stop is usually counted within milliseconds. Other faults, and the stops of a flood, are counted once a second.

use std::time::Duration;

use tokio::time::sleep;

use super::client::Conversation;
use crate::fleet::Fleet;
use crate::history::HostId;

/// By then, all that an input did has been counted.
pub const SETTLED_AFTER: Duration = Duration::from_millis(1500);
/// More than five stops a second are a flood. In one, the stop of a legitimate input could pass for the next attack's.
pub const BETWEEN_ATTACKS: Duration = Duration::from_millis(400);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// That is three seconds, and more on a machine that is slow to answer.
const LOOKS_MAX: u32 = 150;

pub struct Counts {
    host: HostId,
    service: String,
    /// The agent's process. Another one counts from zero.
    agent: Option<u32>,
    stopped: u64,
    ran_on: u64,
    went_ahead: u64,
}

/// What has been counted since the last look.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct News {
    pub stopped: bool,
    /// A request whose fault was stopped could not be undone.
    pub ran_on: bool,
    /// A fault with no signature went ahead.
    pub went_ahead: bool,
}

impl Counts {
    pub async fn from_now(fleet: &Fleet, host: HostId, service: &str) -> Self {
        let mut counts = Self {
            host,
            service: service.into(),
            agent: None,
            stopped: 0,
            ran_on: 0,
            went_ahead: 0,
        };
        counts.look(fleet).await;
        counts
    }

    /// An agent that does not answer has no news.
    pub async fn look(&mut self, fleet: &Fleet) -> News {
        let agent = fleet.processes.pid(self.host);
        let Some(counters) = fleet.api.counters(self.host).await else { return News::default() };
        let count = |outcome: &str| {
            let labels =
                [format!("service=\"{}\"", self.service), format!("outcome=\"{outcome}\"")];
            let is_wanted = |name: &str| {
                name.starts_with("cordon_server_faults")
                    && labels.iter().all(|it| name.contains(it))
            };
            counters.iter().filter(|it| is_wanted(it.0)).map(|it| *it.1 as u64).sum::<u64>()
        };
        let is_same = std::mem::replace(&mut self.agent, agent) == agent;
        let has_risen =
            |known: &mut u64, now| std::mem::replace(known, now) * u64::from(is_same) < now;
        let ran_on = count("ran_on") + count("ran_on_at_detector");
        let stopped = ran_on + count("blocked") + count("stopped_by_detector");
        News {
            stopped: has_risen(&mut self.stopped, stopped),
            ran_on: has_risen(&mut self.ran_on, ran_on),
            went_ahead: has_risen(&mut self.went_ahead, count("undecided")),
        }
    }

    /// A client that was cut off has not stayed long enough for a stop to be counted.
    pub async fn look_after(&mut self, fleet: &Fleet, conversation: &Conversation) -> News {
        if conversation.was_cut_off {
            sleep(5 * LOOK_EVERY).await;
        }
        self.look(fleet).await
    }

    pub async fn await_news(&mut self, fleet: &Fleet) -> News {
        for _ in 0..LOOKS_MAX {
            match self.look(fleet).await {
                news if news == News::default() => sleep(LOOK_EVERY).await,
                news => return news,
            }
        }
        News::default()
    }

    /// Waits for all that the last input did, so that none of it is blamed on the next.
    pub async fn settle(&mut self, fleet: &Fleet) -> News {
        sleep(SETTLED_AFTER).await;
        self.look(fleet).await
    }
}
