//! The thread that checks pages of blocks at a low priority, for as long as a catch-up lasts.
//!
//! On a busy machine this thread can go without a core for a long time, so it must hold no lock that
//! the engine needs. The allocator's locks count too. The thread therefore hands each page back for the
//! engine to free, and one thread serves a whole catch-up, because a thread's start and end take the
//! lock on the process's memory map. It is not a pooled worker, since an unprivileged thread cannot
//! raise its priority again.
//!
//! A server that is busy with other work would starve that thread. So once a catch-up has waited
//! [`LOW_PRIORITY_CHECKS_MAX`] for its checks, a thread with the agent's usual priority takes over, beginning
//! with the page that is under way.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{SyncSender, sync_channel};

use cordon_host::{CheckedPage, Page};
use cordon_ledger::Time;

use crate::limits::{LOW_PRIORITY_CHECKS_MAX, PAGE_CHECKER_IDLE_MAX, PAGE_NICENESS_INCREASE};
use crate::niceness::set_niceness;
use crate::shared::{Agent, EngineEvent};

/// A page that one thread is checking, or two. The first to finish gives the result.
pub(crate) struct PageCheck {
    page: Box<Page>,
    is_done: AtomicBool,
}

impl PageCheck {
    fn run(&self) -> Option<CheckedPage> {
        let checked = self.page.check();
        (!self.is_done.swap(true, SeqCst)).then_some(checked)
    }
}

#[derive(Default)]
pub(super) struct PageChecker {
    /// The thread's queue. The host has one page checked at a time.
    queue: Option<SyncSender<Arc<PageCheck>>>,
    /// When the last check began.
    began: Time,
    under_way: Option<Arc<PageCheck>>,
    /// How long the finished checks of this catch-up took.
    waited: Time,
    has_usual_priority: bool,
}

impl PageChecker {
    /// Has the page checked, and posts [`EngineEvent::PageChecked`]. If no thread can be started, it checks
    /// the page itself and returns the result. `niceness` is the agent's usual one.
    pub fn check(
        &mut self,
        now: Time,
        agent: &Arc<Agent>,
        niceness: i32,
        page: Box<Page>,
    ) -> Option<CheckedPage> {
        let check = Arc::new(PageCheck { page, is_done: AtomicBool::new(false) });
        let niceness = niceness + if self.has_usual_priority { 0 } else { PAGE_NICENESS_INCREASE };
        self.queue = self.queue.take().or_else(|| start(agent.clone(), niceness));
        if self.queue.as_ref().is_none_or(|queue| queue.send(check.clone()).is_err()) {
            self.queue = None;
            return check.run();
        }
        (self.began, self.under_way) = (now, Some(check));
        None
    }

    pub fn on_checked(&mut self, now: Time) {
        if self.under_way.take().is_some() {
            self.waited += now - self.began;
        }
    }

    /// Replaces a thread that is too slow, and lets one end that has had no page for a while.
    pub fn turn(&mut self, now: Time, agent: &Arc<Agent>, niceness: i32) {
        if self.under_way.is_none() && self.began + PAGE_CHECKER_IDLE_MAX < now {
            *self = Self::default();
        } else if self.next_tick().is_some_and(|due| due <= now) {
            (self.has_usual_priority, self.queue) = (true, start(agent.clone(), niceness));
            if let Some((queue, check)) = self.queue.as_ref().zip(self.under_way.clone()) {
                queue.send(check).ok();
            }
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        let is_waiting = self.under_way.is_some() && !self.has_usual_priority;
        is_waiting.then(|| self.began + LOW_PRIORITY_CHECKS_MAX.saturating_sub(self.waited))
    }
}

fn start(agent: Arc<Agent>, niceness: i32) -> Option<SyncSender<Arc<PageCheck>>> {
    let (queue, checks) = sync_channel::<Arc<PageCheck>>(1);
    let thread = std::thread::Builder::new().name("pages".into()).spawn(move || {
        set_niceness(niceness);
        for check in checks {
            if let Some(checked) = check.run() {
                agent.post(EngineEvent::PageChecked(checked, check));
            }
        }
    });
    thread.ok().map(|_| queue)
}
