//! Takes a detected exploit to a candidate that each committee member has replayed.
//!
//! One host's claim to have detected an exploit proves nothing, because any host may lie. Before
//! the committee considers the exploit, f+1 ordinary hosts must each replay its input and seal a
//! *report*. The input and those reports make a *candidate*. Each member replays the candidate
//! itself and then *admits* it, and from there the `cordon-committee` crate confirms its signature.
//!
//! ```text
//! submitter --Offer------> aggregators   Is this datacenter already submitting the bug?
//!           <-Want, Adopted-             No, or yes.
//! submitter --Handoff----> aggregators   After `Want`. Each replays the input, and then says `Adopted` to others.
//! submitter --Check------> witnesses     Each replays the input and seals a report.
//!           <-Report------               The submitter's own report is one of the f+1.
//! submitter --Candidate--> members       Each checks the f+1 reports and replays the input.
//!           <-Adopted-----
//!
//! submitter --Claim------> members       If no certificate has come. It holds the submitter's own report.
//!           <-Want--------               The member has f+1 such reports, and needs only an input.
//!           <-Recruit-----               It has fewer, so the submitter may look for witnesses:
//! submitter --Ask--------> more hosts    Some of those that are `Willing` get a `Check`.
//! ```
//!
//! **Silence never authorises work.** A submitter asks for replays only when peers have told it to. All that a
//! timeout can send is a small message, from a fixed budget and ever more seldom. `journal/decisions/bounded-work.md` has what slow hosts add to the work.
//!
//! Every host has one [`Intake`], which plays whichever of these four roles a message calls for. It
//! does no I/O and reads no clock: the host passes it each event, and carries out its [`Output`]s.
//! Each role's module adds its own methods to `Intake`, and every message enters in `router`.
//!
//! Two kinds of overload shape the design. In an *alert storm*, thousands of hosts detect the same
//! bug within a second, so aggregators let a few of them go ahead and tell the rest to wait. In a
//! flood of junk, liars ask for more replays than a host can run, so requests wait in a scheduler
//! that shares the time fairly. `journal/decisions/intake-without-feedback.md` records the alternatives.
//!
//! | Module | What it holds |
//! |---|---|
//! | `intake`, `router` | The state that the roles share, and the choice of a role for each event |
//! | `submitter` | The submitter's role, which is to keep a submission going for each detected bug |
//! | `submission` | The state machine of one submission |
//! | `retries` | The rate limit that all submissions share |
//! | `aggregator`, `want_limiter` | The aggregator's role |
//! | `witness` | The witness's role |
//! | `admission` | The member's role |
//! | `unconfirmed` | A member's limit on the work that it admits ahead of confirmation |
//! | `claims` | A member's tally of detectors' own reports, and its fetching of an input |
//! | `scheduler` | The order of the replays that peers have asked for |
//! | `assign` | Which hosts are a submitter's witnesses and aggregators |
//! | `message`, `output` | What hosts send to each other, and what intake asks of its host |
//! | `config` | Every timing and limit, with its reason |

mod admission;
mod aggregator;
mod assign;
mod claims;
mod config;
mod intake;
mod message;
mod output;
mod retries;
mod router;
mod scheduler;
mod submission;
mod submitter;
mod unconfirmed;
mod want_limiter;
mod witness;

pub use admission::Seated;
pub use assign::{aggregators, first_wave, witnesses, witnesses_among};
pub use config::Limits;
pub use intake::{Counts, Intake};
pub use message::{Claim, Message};
pub use output::{JobId, Output};
