//! Bounds the API's connections, without letting idle ones lock a new client out.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::agent::lock;

const CONNECTIONS_MAX: usize = 512;
/// At the limit, connections that have begun no request for this long are asked to close.
const IDLE_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Connection {
    used: Mutex<Instant>,
    pub evicted: Notify,
    _place: OwnedSemaphorePermit,
}

impl Connection {
    pub fn on_request(&self) {
        *lock(&self.used) = Instant::now();
    }
}

pub(crate) struct Connections {
    places: Arc<Semaphore>,
    open: Vec<Weak<Connection>>,
}

impl Connections {
    pub fn new() -> Self {
        Self { places: Arc::new(Semaphore::new(CONNECTIONS_MAX)), open: Vec::new() }
    }

    /// A place for a client that is waiting.
    pub async fn admit(&mut self) -> Arc<Connection> {
        let place = loop {
            if self.places.available_permits() == 0 {
                let open = self.open.iter().filter_map(Weak::upgrade);
                open.filter(|c| lock(&c.used).elapsed() >= IDLE_AFTER)
                    .for_each(|c| c.evicted.notify_one());
            }
            if let Ok(Ok(place)) =
                tokio::time::timeout(IDLE_AFTER, self.places.clone().acquire_owned()).await
            {
                break place;
            }
        };
        let connection = Arc::new(Connection {
            used: Instant::now().into(),
            evicted: Notify::new(),
            _place: place,
        });
        self.open.retain(|open| open.strong_count() > 0);
        self.open.push(Arc::downgrade(&connection));
        connection
    }
}
