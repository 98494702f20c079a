//! Clients that each wait for a reply, check it, and ask again.
//!
//! Their threads never sleep. On the loopback interface the sender pays for waking the receiver, so clients that
//! slept would charge a slow server several microseconds a reply, and a fast one almost nothing.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

use crate::server::family;
use crate::service::Service;
use crate::traffic::{self, Client, Expected};

const THREADS: u64 = 4;
/// A machine's speed drifts within seconds, so the servers take short turns.
pub const TURN: Duration = Duration::from_millis(100);

struct Connection {
    stream: TcpStream,
    requests: Vec<u8>,
    replies: Vec<u8>,
}

impl Connection {
    async fn open(service: Service, port: u16) -> Result<Self> {
        let stream = TcpStream::connect(("127.0.0.1", port)).await?;
        stream.set_nodelay(true)?;
        let mut own = Self { stream, requests: Vec::new(), replies: Vec::with_capacity(1 << 16) };
        if let Some(reply) = traffic::greet(service, &mut own.requests) {
            own.stream.write_all(&own.requests).await?;
            own.check(&reply).await?;
        }
        Ok(own)
    }

    async fn ask(
        &mut self,
        count: usize,
        mut next: impl FnMut(&mut Vec<u8>) -> Expected,
    ) -> Result<Duration> {
        self.requests.clear();
        let expected = Vec::from_iter((0..count).map(|_| next(&mut self.requests)));
        let began = Instant::now();
        self.stream.write_all(&self.requests).await?;
        for reply in expected {
            self.check(&reply).await?;
        }
        Ok(began.elapsed())
    }

    async fn check(&mut self, expected: &Expected) -> Result<()> {
        loop {
            if let Some(length) = expected.check(&self.replies)? {
                self.replies.drain(..length);
                return Ok(());
            }
            ensure!(self.stream.read_buf(&mut self.replies).await? > 0, "a client was dropped");
        }
    }
}

fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_io().build()?)
}

pub struct Load {
    runtime: Runtime,
    server_core: CpuSet,
}

impl Load {
    /// Gives up this process's last core, to leave it for the server.
    pub fn new() -> Result<Self> {
        let (mut own, mut server_core) = (sched_getaffinity(None)?, CpuSet::new());
        let last = (0..CpuSet::MAX_CPU).rfind(|core| own.is_set(*core)).context("no core")?;
        own.unset(last);
        server_core.set(last);
        sched_setaffinity(None, &own).context("the benchmark needs several cores")?;
        Ok(Self { runtime: runtime()?, server_core })
    }

    pub fn isolate(&self, server: u32) {
        // A process that has just ended needs no core.
        for process in family(server).into_iter().filter_map(|it| Pid::from_raw(it as i32)) {
            sched_setaffinity(Some(process), &self.server_core).ok();
        }
    }

    pub fn fill(&self, service: Service, port: u16) -> Result<()> {
        const BATCH: usize = 100;
        const TRIES: usize = 500;
        // A database refuses clients for a moment after it has opened its port.
        (0..TRIES).find(|_| {
            self.ask_once(service, port).inspect_err(|_| std::thread::sleep(TURN / 10)).is_ok()
        });
        self.runtime.block_on(async {
            let mut connection = Connection::open(service, port).await?;
            let mut keys = 0..service.profile().keys;
            while !keys.is_empty() {
                connection.ask(BATCH, |out| traffic::set(out, keys.next().unwrap_or(0))).await?;
            }
            Ok(())
        })
    }

    pub fn ask_once(&self, service: Service, port: u16) -> Result<Duration> {
        let mut client = Client::new(service, rand::random());
        self.runtime.block_on(async {
            Connection::open(service, port).await?.ask(1, |out| client.next(out)).await
        })
    }

    /// Gives each port `turns` turns, and returns how long each of its batches of `pipeline` requests took.
    pub fn run(
        &self,
        service: Service,
        ports: &[u16],
        seed: u64,
        pipeline: usize,
        turns: usize,
    ) -> Result<Vec<Vec<Duration>>> {
        let (began, clients) = (Instant::now(), service.profile().clients);
        let client = move |number, ports: Vec<u16>| async move {
            let (mut peers, mut times) = (Vec::new(), Vec::new());
            for port in ports {
                let client = Client::new(service, seed.wrapping_mul(clients) + number);
                peers.push((client, Connection::open(service, port).await?));
            }
            loop {
                let turn = began.elapsed().div_duration_f64(TURN) as usize;
                if turn >= turns * peers.len() {
                    return anyhow::Ok(times);
                }
                let which = turn % peers.len();
                let (client, connection) = &mut peers[which];
                times.push((which, connection.ask(pipeline, |out| client.next(out)).await?));
            }
        };
        let share = |thread| async move {
            let numbers = (thread..clients).step_by(THREADS as usize);
            let start = |number| tokio::spawn(client(number, ports.to_vec()));
            let mut times = Vec::new();
            for task in Vec::from_iter(numbers.map(start)) {
                while !task.is_finished() {
                    tokio::task::yield_now().await;
                }
                times.extend(task.await??);
            }
            anyhow::Ok(times)
        };
        std::thread::scope(|scope| {
            let start = |thread| scope.spawn(move || runtime()?.block_on(share(thread)));
            let mut times = vec![Vec::new(); ports.len()];
            for thread in Vec::from_iter((0..THREADS).map(start)) {
                for (which, time) in thread.join().expect("no client panics")? {
                    times[which].push(time);
                }
            }
            Ok(times)
        })
    }
}
