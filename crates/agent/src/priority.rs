//! The engine goes ahead of its machine's other work while the fleet is waiting for it.
//!
//! The threads that it borrows inherit its priority. Where the system does not allow raising it,
//! nothing changes.

use cordon_ledger::Time;
use rustix::process::{getpriority_process, setpriority_process};

/// In steps of niceness. Every outbreak waits for the members, and there are few of them.
const MEMBER: i32 = 15;
/// About three times the usual share of a core. During an outbreak most hosts have this at once, so
/// where they share cores, much more would starve any that has not been raised yet.
const OUTBREAK: i32 = 5;
/// Linux makes a thread pay for the time that it has just used, at its new priority. A host that
/// dropped back at once could wait for seconds behind the others, while the next certificate came.
const OUTBREAK_LASTS: Time = Time::from_millis(1500);

#[derive(Default)]
pub(crate) struct Priority {
    usual_niceness: Option<i32>,
    raised_by: i32,
    outbreak_until: Time,
}

impl Priority {
    /// `in_outbreak`: the host has a detection to report, or a new certificate or block to check.
    pub fn set(&mut self, now: Time, is_member: bool, in_outbreak: bool) {
        if in_outbreak {
            self.outbreak_until = now + OUTBREAK_LASTS;
        }
        let raised_by = match is_member {
            true => MEMBER,
            false if now < self.outbreak_until => OUTBREAK,
            false => 0,
        };
        if std::mem::replace(&mut self.raised_by, raised_by) != raised_by {
            let read = || getpriority_process(None).unwrap_or(0);
            setpriority_process(None, *self.usual_niceness.get_or_insert_with(read) - raised_by)
                .ok();
        }
    }
}
