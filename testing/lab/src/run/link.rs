//! The TCP links between machines. Place 0 sends events and the time, and receives history lines.
//!
//! A link may break at any moment. The other machine then reconnects, and both feeds resume where
//! they stopped.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_util::codec::{Framed, LinesCodec};

use super::clock::ClockSample;
use super::{feed::Feed, recorder::Recorder, state::RunEvent};
use crate::history::{Micros, Record, SECOND};
use crate::wall_us;

const PORT: u16 = 3999;
const LINE_BYTES_MAX: usize = 64 << 20;
const MANY_LINES: usize = 32;
const PING_EVERY: Duration = Duration::from_millis(50);
/// The clock is set from the quickest of this many pings.
const PINGS_PER_SETTING: usize = 60;
const PINGS_AT_FIRST: usize = 10;
/// After a partition TCP may back off for many seconds, so a link that is this silent is reopened.
const REDIAL_AFTER: Duration = Duration::from_secs(2);
const DIAL_TIMEOUT: Duration = Duration::from_millis(600);
/// With `--outside-faults`, a machine that is silent for this long counts as cut off.
pub const LOST_AFTER: Micros = SECOND;
const GIVE_UP_AFTER: Duration = Duration::from_secs(180);
/// Machines may start their commands minutes apart, and one may still be checking its last run.
pub const JOIN_WITHIN: Duration = Duration::from_secs(600);

/// A message to place 0.
#[derive(Serialize, Deserialize)]
enum Up {
    /// `life` identifies the process, to tell a machine that restarted from one that only
    /// reconnected.
    Hello {
        place: u32,
        fingerprint: String,
        life: i64,
        events: usize,
    },
    Ping {
        wall_us: i64,
        error_us: i64,
    },
    Lines(Vec<String>),
    /// It has heard that the run is over.
    Bye,
}

/// A message from place 0.
#[derive(Serialize, Deserialize)]
enum Down {
    Welcome {
        lines: usize,
        events: usize,
        origin_us: i64,
    },
    Refused(String),
    Pong {
        wall_us: i64,
        now: Micros,
    },
    Events(Vec<RunEvent>),
    /// Answers many lines. At the end of a large run, a ping may queue behind those for seconds.
    Taken,
}

/// What place 0 knows of another machine.
#[derive(Clone, Copy, Default)]
pub struct Peer {
    pub heard: Option<Micros>,
    /// About how long an event takes to reach the machine.
    pub one_way_us: i64,
    pub has_left: bool,
    life: i64,
    lines: usize,
    /// Numbers the machine's connections. Only the newest is listened to.
    connection: u64,
}

pub struct Link {
    pub recorder: Recorder,
    pub events: Feed<RunEvent>,
    /// At place 0: every machine, by place.
    pub peers: Mutex<Vec<Peer>>,
    /// At other places: how many events had been announced before this process joined.
    pub missed: OnceLock<usize>,
    /// A hash of everything that the machines must agree on.
    fingerprint: String,
}

struct Wire(Framed<TcpStream, LinesCodec>);

impl Wire {
    fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(Framed::new(stream, LinesCodec::new_with_max_length(LINE_BYTES_MAX))))
    }

    async fn send(&mut self, message: impl Serialize) -> Result<()> {
        Ok(timeout(5 * REDIAL_AFTER, self.0.send(serde_json::to_string(&message)?)).await??)
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(serde_json::from_str(&self.0.next().await.context("the link closed")??)?)
    }
}

impl Link {
    pub fn new(recorder: Recorder, machines: u32, fingerprint: String) -> Self {
        let peers = Mutex::new(vec![Peer::default(); machines as usize]);
        Self { recorder, events: Feed::new(), peers, missed: OnceLock::new(), fingerprint }
    }

    /// Place 0's side. Returns only if it cannot listen.
    pub async fn serve(self: Arc<Self>, address: Ipv4Addr) -> Result<()> {
        let listener = TcpListener::bind((address, PORT)).await.with_context(|| {
            format!("cannot listen on {address}:{PORT}: is this the first of `--machines`?")
        })?;
        loop {
            if let Ok((stream, _)) = listener.accept().await {
                let link = self.clone();
                // If the link fails, the other machine reconnects.
                tokio::spawn(async move { link.serve_connection(Wire::new(stream)?).await });
            }
        }
    }

    async fn serve_connection(&self, mut wire: Wire) -> Result<()> {
        let hello = timeout(REDIAL_AFTER, wire.receive()).await??;
        let Up::Hello { place, fingerprint, life, mut events } = hello else { bail!("no hello") };
        let place = place as usize;
        // A machine that has gone on to its next run dials again, until the next place 0 listens here.
        let is_new = self.peers.lock().get(place).is_none_or(|peer| peer.life != life);
        let has_ended = |event: &RunEvent| match event {
            RunEvent::Finish => fingerprint != self.fingerprint,
            event => matches!(event, RunEvent::Over { .. }),
        };
        ensure!(!is_new || !self.events.any(has_ended), "this run is over");
        if fingerprint != self.fingerprint || !(1..self.peers.lock().len()).contains(&place) {
            let reason =
                "place 0 has another scenario, seed, size, service, list of machines or version";
            eprintln!("place {place} was refused: {reason}");
            return wire.send(Down::Refused(reason.into())).await;
        }
        // Only an earlier run can have given it those events. The refusal ends it, and its hosts.
        if is_new && events > 0 {
            return wire.send(Down::Refused("place 0 has begun another run".into())).await;
        }
        let Peer { lines, connection, .. } = {
            let peer = &mut self.peers.lock()[place];
            // Admit a restarted machine only after a silence that the coordinator must have
            // recorded as a fault, however short the power cut was.
            let missed = peer.heard.is_none_or(|t| self.recorder.clock.now() - t > 2 * LOST_AFTER);
            ensure!(peer.life == life || missed, "too soon after this place's last life");
            let lines = if peer.life == life { peer.lines } else { 0 };
            *peer = Peer { life, lines, connection: peer.connection + 1, ..*peer };
            *peer
        };
        let origin_us = -self.recorder.clock.at(0);
        wire.send(Down::Welcome { lines, events: self.events.len(), origin_us }).await?;
        loop {
            tokio::select! {
                batch = self.events.read(events) => {
                    events += batch.len();
                    wire.send(Down::Events(batch)).await?;
                }
                message = wire.receive() => {
                    if let Some(reply) = self.on_message(place, connection, message?)? {
                        wire.send(reply).await?;
                    }
                    // Hundreds of machines may have megabytes waiting, and each must be heard in its turn.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    fn on_message(&self, place: usize, connection: u64, message: Up) -> Result<Option<Down>> {
        let peer = &mut self.peers.lock()[place];
        ensure!(peer.connection == connection, "a newer connection took over");
        let now = self.recorder.clock.now();
        peer.heard = Some(now);
        match message {
            Up::Ping { wall_us, error_us } => {
                peer.one_way_us = error_us;
                return Ok(Some(Down::Pong { wall_us, now }));
            }
            Up::Lines(lines) => {
                peer.lines += lines.len();
                lines.iter().try_for_each(|line| self.recorder.receive(line))?;
                return Ok((lines.len() >= MANY_LINES).then_some(Down::Taken));
            }
            Up::Bye => peer.has_left = true,
            Up::Hello { .. } => bail!("a second hello"),
        }
        Ok(None)
    }

    /// Every other machine's side. Returns only when place 0 refuses it or is gone for good.
    pub async fn follow(self: Arc<Self>, first: Ipv4Addr, place: u32) -> Result<()> {
        let mut follower = Follower {
            link: &self,
            place,
            life: wall_us(),
            heard: Instant::now(),
            samples: Vec::new(),
            setting: None,
            missed: None,
        };
        loop {
            let error = match follower.connect((first, PORT).into()).await {
                Ok(refusal) => bail!("{refusal}"),
                Err(error) => error,
            };
            let patience = if self.missed.get().is_some() { GIVE_UP_AFTER } else { JOIN_WITHIN };
            if follower.heard.elapsed() > patience {
                return Err(error.context(format!("no reply from place 0 at {first}:{PORT}")));
            }
            sleep(PING_EVERY).await;
        }
    }
}

struct Follower<'a> {
    link: &'a Link,
    place: u32,
    life: i64,
    heard: Instant,
    samples: Vec<ClockSample>,
    /// The wall time at which the clock was last set, and from what.
    setting: Option<(i64, ClockSample)>,
    /// How many events had been announced at its first connection. That may break before the clock has been set.
    missed: Option<usize>,
}

impl Follower<'_> {
    /// Runs one connection. Returns place 0's reason if it refuses this machine, and otherwise an
    /// error.
    async fn connect(&mut self, address: SocketAddr) -> Result<String> {
        let Link { recorder, events, fingerprint, .. } = self.link;
        let mut wire = Wire::new(timeout(DIAL_TIMEOUT, TcpStream::connect(address)).await??)?;
        let (place, life, fingerprint) = (self.place, self.life, fingerprint.clone());
        wire.send(Up::Hello { place, fingerprint, life, events: events.len() }).await?;
        let (mut lines, given, origin_us) = match timeout(REDIAL_AFTER, wire.receive()).await?? {
            Down::Welcome { lines, events, origin_us } => (lines, events, origin_us),
            Down::Refused(reason) => return Ok(reason),
            _ => bail!("no welcome"),
        };
        let given = *self.missed.get_or_insert(given);
        self.heard = Instant::now();
        let mut pings = interval(PING_EVERY);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                message = wire.receive() => {
                    self.heard = Instant::now();
                    match message? {
                        Down::Events(batch) => {
                            if batch.iter().any(|event| matches!(event, RunEvent::Over { .. })) {
                                _ = wire.send(Up::Bye).await;
                            }
                            batch.into_iter().for_each(|event| events.push(event));
                        }
                        Down::Pong { wall_us: asked, now } => {
                            self.on_sample(ClockSample::new(asked, now, wall_us()), given, origin_us);
                        }
                        Down::Taken => {}
                        _ => bail!("a second welcome"),
                    }
                }
                _ = pings.tick() => {
                    ensure!(self.heard.elapsed() < REDIAL_AFTER, "place 0 is silent");
                    let error_us = self.setting.map_or(0, |it| it.1.error);
                    wire.send(Up::Ping { wall_us: wall_us(), error_us }).await?;
                }
                batch = recorder.outbox.read(lines) => {
                    lines += batch.len();
                    wire.send(Up::Lines(batch)).await?;
                }
            }
        }
    }

    /// Takes a clock sample, and sets the clock once there are enough. The machine counts as joined
    /// after the first setting, and records nothing before that.
    fn on_sample(&mut self, sample: ClockSample, events_given: usize, origin_us: i64) {
        self.samples.push(sample);
        let enough = if self.setting.is_some() { PINGS_PER_SETTING } else { PINGS_AT_FIRST };
        if self.samples.len() >= enough
            && let Some(best) = self.samples.drain(..).min_by_key(|sample| sample.error)
        {
            let (recorder, now) = (&self.link.recorder, wall_us());
            let best =
                self.setting.map_or(best, |(at, earlier)| best.or_earlier(earlier, now - at));
            recorder.clock.adjust(now, best.offset);
            recorder
                .record(Record::Clock { offset_us: best.offset + origin_us, error_us: best.error });
            self.setting = Some((now, best));
            self.link.missed.get_or_init(|| events_given);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_machine_that_is_still_in_an_earlier_run_cannot_join_this_one() -> Result<()> {
        let history = tempfile::NamedTempFile::new()?;
        let link = Link::new(Recorder::create(history.path(), 0)?, 2, "same".into());
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        for (life, events, is_welcome) in [(1, 7, false), (2, 0, true)] {
            let mut wire = Wire::new(TcpStream::connect(listener.local_addr()?).await?)?;
            wire.send(Up::Hello { place: 1, fingerprint: "same".into(), life, events }).await?;
            let serve = link.serve_connection(Wire::new(listener.accept().await?.0)?);
            let (_, answer) = tokio::join!(serve, async move { wire.receive::<Down>().await });
            assert_eq!(matches!(answer?, Down::Welcome { .. }), is_welcome);
        }
        Ok(())
    }
}
