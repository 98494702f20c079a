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
    went_ahead: u64,
}

/// What has been counted since the last look.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct News {
    pub stopped: bool,
    /// A fault with no signature went ahead.
    pub went_ahead: bool,
}

impl Counts {
    pub async fn from_now(fleet: &Fleet, host: HostId, service: &str) -> Self {
        let mut counts =
            Self { host, service: service.into(), agent: None, stopped: 0, went_ahead: 0 };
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
        let stops = ["blocked", "stopped_by_detector", "ran_on", "ran_on_at_detector"];
        let now = (stops.map(count).iter().sum(), count("undecided"));
        let known = if agent == self.agent { (self.stopped, self.went_ahead) } else { (0, 0) };
        (self.agent, self.stopped, self.went_ahead) = (agent, now.0, now.1);
        News { stopped: now.0 > known.0, went_ahead: now.1 > known.1 }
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
