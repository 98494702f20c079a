//! Crashes that have reached the server's own handler. Each is a fault unless that handler recovers.

use cordon_native::Fault;

use super::watch::Stop;

const UNDER_WAY_MAX: usize = 256;

#[derive(Default)]
pub struct Crashes {
    /// Each has the number of faults that came before it.
    under_way: Vec<(Fault, usize)>,
    has_recovered: bool,
}

impl Crashes {
    pub fn begin(&mut self, crash: Fault, earlier: &[Fault]) {
        if self.under_way.len() < UNDER_WAY_MAX {
            self.under_way.push((crash, earlier.len()));
        }
    }

    pub fn recover(&mut self, crash: Fault) {
        self.has_recovered = true;
        self.under_way.iter().rposition(|it| it.0 == crash).map(|at| self.under_way.remove(at));
    }

    /// Ends the replay at its first such fault. What a handler trips as it reports a crash is no further bug.
    pub fn conclude(&self, faults: &mut Vec<Fault>, stop: Option<Stop>) -> Option<Stop> {
        match (self.under_way.first(), stop) {
            // The handler may have been about to recover once more.
            (_, stop @ Some(Stop::OverBudget)) if self.has_recovered => stop,
            (None, stop) | (_, stop @ Some(Stop::Failed(_))) => stop,
            (Some(&(crash, earlier)), _) => {
                faults.truncate(earlier);
                faults.push(crash);
                Some(Stop::Faulted)
            }
        }
    }
}
