//! The waits around a command that takes a host away, so that neither the committee's quorum nor the
//! last copy of anything goes with it.
//!
//! Only a positive answer counts, since a host that is silent may be gone. 2f+1 members are needed:
//! f liars cannot withhold that many, and of the 2f that stay, f are correct.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Result, ensure};
use cordon_host::{Message, Presence};
use cordon_ledger::{Chain, Command, HostId};

use crate::client::session::Session;
use crate::founding::room::lack_of_room_without;
use crate::limits;

pub(super) fn wait_before(session: &mut Session, command: &Command, force: bool) -> Result<()> {
    if let Some(lack) = command.leaver().and_then(|it| lack_of_room_without(session.chain(), it)) {
        eprintln!("warning: {lack}");
    }
    let silenced = silenced_member(session.chain(), command);
    if !force && (command.leaver().is_some() || silenced.is_some()) {
        await_whole_members(session, silenced, "the command was not given")?;
    }
    if let (&Command::Leave(host), false) = (command, force) {
        super::last_copies::ensure_none_at(session, host)?;
        await_detections(session, host)?;
    }
    Ok(())
}

pub(super) fn wait_after(session: &mut Session, command: &Command, force: bool) -> Result<()> {
    if let Some(host) = command.leaver() {
        await_departure(session, host)?;
        if !force {
            await_whole_members(session, None, "the host has left, but keep its disk")?;
        }
    }
    Ok(())
}

/// The member whose vote may be lost as soon as `command` is in the log.
fn silenced_member(chain: &Chain, command: &Command) -> Option<HostId> {
    let host = match command {
        Command::Expel(host) => *host,
        Command::Update { host, record } => {
            let old = chain.fleet().get(*host)?;
            let is_cut_off = old.address() != record.address() || old.link() != record.link();
            is_cut_off.then_some(*host)?
        }
        _ => return None,
    };
    chain.committee().has(host).then_some(host)
}

/// Waits until 2f+1 members, other than `without`, have said that they vote and lack nothing.
/// `outcome` is what the operator is told if they do not.
fn await_whole_members(
    session: &mut Session,
    without: Option<HostId>,
    outcome: &str,
) -> Result<()> {
    let (began, mut has_said, mut whole) = (Instant::now(), false, BTreeSet::new());
    loop {
        let chain = session.chain().clone();
        let (epoch, needed) = (chain.committee().epoch(), chain.committee().quorum());
        let mut members = session.members();
        members.retain(|&member| Some(member) != without);
        let answers = session.query_presence(&members, 1);
        // A busy member is often copying something, so the answers need not come at one moment.
        whole.retain(|&(at, _)| at == epoch);
        whole.extend(answers.iter().filter(|it| is_whole(&chain, it.1)).map(|it| (epoch, *it.0)));
        if whole.len() >= needed {
            return Ok(());
        }
        let others = if without.is_some() { "other " } else { "" };
        let lack = format!(
            "{} {others}members say that they vote and hold the whole log and its evidence, and \
             {needed} are needed",
            whole.len()
        );
        ensure!(
            began.elapsed() < limits::REMOVAL_TIMEOUT,
            "{outcome}: {lack}; see `cordon status`. --force skips this check, at the risk of losing \
             data or of stopping the committee for good"
        );
        if began.elapsed() > limits::EXPLAIN_WAIT_AFTER && !std::mem::replace(&mut has_said, true) {
            eprintln!("waiting: {lack}");
        }
        session.poll_log();
    }
}

/// A member that has yet to begin its term is paused, and does not know what it lacks.
fn is_whole(chain: &Chain, answer: &Presence) -> bool {
    let is_current = answer.epoch == chain.committee().epoch() && answer.height >= chain.height();
    let lacks = answer.lost || answer.copying || answer.fetching;
    is_current && answer.ready && !answer.paused && !lacks
}

/// Waits until the detections that `host` keeps are confirmed, because nobody repeats one that its guard or a
/// server reported. A host that never answers is taken to be gone.
fn await_detections(session: &mut Session, host: HostId) -> Result<()> {
    let (began, name) = (Instant::now(), session.history().name(host));
    let (mut keeps, mut has_said) = (None, false);
    let lack = format!("{name} says that it has a detection that is not confirmed");
    while session.chain().fleet().has(host) {
        let answers = session.query_presence(&[host], limits::THOROUGH_PASSES);
        keeps = answers.get(&host).map(|it| it.keeps_detection).or(keeps);
        if keeps.is_none() {
            eprintln!(
                "warning: {name} does not answer; keep its disk if it may have detections that are not confirmed"
            );
        }
        if keeps == Some(false) {
            keeps = give_notice(session, host).map(|it| it.keeps_detection);
            if keeps.is_none() {
                eprintln!(
                    "warning: {name} has an older agent or a slow disk, or has stopped answering; keep its disk if it may still be getting detections"
                );
                // It may have kept one just before the notice came.
                let answers = session.query_presence(&[host], limits::THOROUGH_PASSES);
                keeps = answers.get(&host).map(|it| it.keeps_detection);
            }
        }
        if keeps != Some(true) {
            break;
        }
        ensure!(
            began.elapsed() < limits::REMOVAL_TIMEOUT,
            "the command was not given: {lack}; see `cordon status`. --force or --now skips this \
             check, at the risk of losing it"
        );
        if began.elapsed() > limits::EXPLAIN_WAIT_AFTER && !std::mem::replace(&mut has_said, true) {
            eprintln!("waiting: {lack}. After a break-in, use --now");
        }
        session.poll_log();
    }
    Ok(())
}

/// Has `host` promise to keep no further detection for as long as the command could take effect. Without that, its
/// answer could be out of date by then.
fn give_notice(session: &mut Session, host: HostId) -> Option<Presence> {
    let chosen = session.config().command_lifetime.unwrap_or_default();
    // The command has yet to be sealed, and it expires by the members' clocks.
    let within = 2 * chosen.clamp(limits::COMMAND_TIMEOUT, limits::COMMAND_LIFETIME_MAX);
    let notice = |nonce| Message::Leaving { nonce, within };
    session.query_presence_with(&[host], limits::THOROUGH_PASSES, notice).remove(&host)
}

/// Waits until `host` has left. A member stays until its seat is filled, so that removing hosts never
/// uses up the committee's tolerance of faults.
fn await_departure(session: &mut Session, host: HostId) -> Result<()> {
    let (deadline, name) = (Instant::now() + limits::REMOVAL_TIMEOUT, session.history().name(host));
    while session.chain().fleet().is_leaving(host) {
        // If the nominees have not accepted in time, the members draw again a few seconds later.
        let may_be_filled =
            !session.chain().nominees().is_empty() || session.chain().can_fill_seats();
        ensure!(
            may_be_filled && Instant::now() < deadline,
            "{name} is still a member, because no host has taken its seat; keep it running. It will \
             leave when one does. Start or add eligible hosts and run this again, or add --now to \
             leave the seat empty"
        );
        session.poll_log();
    }
    session.save_peers();
    Ok(())
}
