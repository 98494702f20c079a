//! Takes each input, and each message from a peer, to the part that it is for.

use std::sync::Arc;

use cordon_intake as intake;
use cordon_ledger::{Entry, HostId, Signature};

use super::Host;
use crate::interface::{
    Action, Copies, Finding, Input, Job, Message, Presence, Query, Reply, Role, Stage, freshness,
    restoration, transfer,
};
use crate::membership::CALL_FOR_SEATS;
use crate::outbox::AfterSync;
use crate::storage::{is_evidence_replica, may_witness};

impl Host {
    pub(super) fn on_input(&mut self, input: Input) {
        let (cx, out) = (cx!(self), &mut self.out);
        match input {
            Input::Tick => self.on_tick(),
            Input::Message { from, message } => self.on_message(from, message),
            Input::Detected { request_id, detection, trimmed, took } => {
                self.storage.restoration.on_detected(cx, &detection);
                let found = Finding { detection, trimmed, took, has_more: false };
                self.detections.on_detected(cx, request_id, found, &mut self.intake, out)
            }
            Input::Replayed { job: Job::Intake(job), bugs } => {
                self.intake.on_replayed(cx, job, bugs.as_deref(), &mut out.intake)
            }
            Input::Replayed { job: Job::Evidence, bugs } => {
                self.storage.evidence.on_replayed(cx, bugs.as_deref(), &mut out.actions)
            }
            Input::Unreplayable => self.storage.evidence.on_unreplayable(cx, &mut out.actions),
            Input::Followed(found) => self.detections.on_followed(cx, found, &mut out.actions),
            Input::Replayed { job: Job::Other(_), .. } => {}
            Input::Overridden(overridden) => self.health.overridden = overridden,
            Input::Lag(lag) => {
                (self.membership.lag, self.gossip.lag) = (lag, lag);
                self.intake.set_lag(lag);
            }
            Input::DiskFailing(failing) => self.health.disk_failing = failing,
            Input::KeysFailing(failing) => self.health.keys_failing = failing,
            Input::Sandboxes(sandboxes) => self.health.sandboxes = sandboxes,
            Input::Date(date) => {
                self.membership.set_date(cx.now, date);
                self.gossip.set_date(cx.now, date);
                self.startup.query.old_disk.set_date(date);
            }
            Input::Identity(key) => {
                self.membership.keys_mut().set_identity(key.clone());
                self.intake.set_identity(key);
            }
            Input::Join(join) => {
                out.send(cx.chain.committee().hosts().collect(), Message::Submit(Entry::Join(join)))
            }
            Input::PageChecked(checked) => self.on_page_checked(checked),
            Input::LiftSynced(lift) => Arc::make_mut(&mut self.lifts).on_synced(lift),
            Input::Synced => self.on_synced(),
            Input::Served { to, message, .. } if to == cx.me => self.on_stored_blocks(message),
            Input::Served { to, message, took } => {
                self.server.on_served(cx, to, message, took, out)
            }
            Input::Signers { signature, signers, outgoing } => {
                let evidence = &mut self.storage.evidence;
                evidence.on_signers(
                    cx,
                    signature,
                    (&signers, outgoing),
                    &mut self.rng,
                    &mut out.actions,
                );
            }
            Input::TermKeySaved { epoch, saved } => {
                self.membership.keys_mut().set_saved(epoch, saved)
            }
            Input::TermKey { epoch, key } => self.membership.keys_mut().add(epoch, key),
            Input::Damaged(digest) => self.storage.modules.on_damaged(cx, digest, &mut out.actions),
            Input::Streamed { digest, holder, extent } => {
                let (modules, neighbours) =
                    (&mut self.storage.modules, &self.gossip.overlay().neighbours);
                modules.on_streamed(cx, digest, (holder, extent), neighbours, &mut out.actions)
            }
            Input::Head(digest) => self.storage.modules.on_head(digest),
            Input::Used(service) => self.storage.modules.set_used(service, true),
            Input::Unused(service) => self.storage.modules.set_used(service, false),
            Input::Module { digest, loaded } => {
                self.storage.modules.on_loaded(cx, digest, loaded, &mut out.actions);
                self.detections.on_news();
                if self.storage.modules.is_vetted(digest)
                    && let Some(member) = self.membership.member_mut()
                {
                    member.on_module(cx, digest);
                }
            }
        }
    }

    /// A certificate that is waiting is checked first, since it may end what the other timers are for.
    fn on_tick(&mut self) {
        self.gossip.on_tick(cx!(self), &mut self.out.gossip);
        self.route_gossip();
        let (cx, out) = (cx!(self), &mut self.out);
        self.intake.on_tick(cx, &mut out.intake);
        let neighbours = &self.gossip.overlay().neighbours;
        self.storage.on_tick(cx, neighbours, &mut self.rng, &mut out.actions);
        self.detections.on_tick(cx.now, out);
        self.server.on_tick(cx, &mut self.rng, out);
        self.look_ahead();
    }

    fn on_synced(&mut self) {
        let (cx, out) = (cx!(self), &mut self.out);
        self.health.set_awaits_sync(cx.now, false);
        match out.on_synced() {
            AfterSync::Member(epoch) => {
                if epoch == cx.chain.committee().epoch()
                    && let Some(member) = self.membership.member_mut()
                {
                    member.on_synced(cx, &mut out.committee);
                }
            }
            AfterSync::Copies(synced) => {
                self.membership.on_copies_synced(cx, synced, &mut out.committee)
            }
            AfterSync::Kept(request_ids) => {
                let reply = if self.detections.can_keep(cx, self.membership.date(cx.now)) {
                    Reply::Kept
                } else {
                    Reply::Busy
                };
                out.actions.extend(request_ids.into_iter().map(|it| Action::Reply(it, reply)))
            }
            AfterSync::Notice(from, nonce) => self.answer_recovery_query(from, nonce),
            AfterSync::HighWater(height) => out.actions.push(Action::HighWater(height)),
            AfterSync::Recovered => self.startup.on_recovery_synced(),
            AfterSync::Archived(height) => self.storage.on_archived(height),
            AfterSync::Nominated(height) => self.membership.on_log_synced(height),
            AfterSync::Erase(keys) => {
                out.actions.extend(keys.into_iter().map(Action::EraseTermKey))
            }
            AfterSync::Nothing => {}
        }
    }

    pub(super) fn on_message(&mut self, from: HostId, message: Message) {
        if self.cannot_help_with(&message) {
            return;
        }
        let (cx, out) = (cx!(self), &mut self.out);
        let operator = from.as_operator().is_some();
        match message {
            Message::Gossip(message) => {
                // Only blocks are returned, and most messages have none. Gossip queues a certificate,
                // and outputs it in the next tick as `CheckCertificate`.
                let blocks = self.gossip.on_message(cx, from, message, &mut out.gossip);
                self.route_gossip();
                self.on_blocks(Some((from, blocks)));
            }
            Message::Intake(message) => {
                if operator && let intake::Message::Handoff { signature, .. } = message {
                    out.actions.push(Action::Reached(signature, Stage::Detected));
                }
                self.intake.on_message(cx, &self.membership, from, message, &mut out.intake);
            }
            Message::Committee(message) => {
                self.membership.on_message(cx, from, message, &mut out.committee)
            }
            Message::Submit(entry) => {
                self.membership.on_submit(cx, from, entry, &mut out.committee)
            }
            Message::TermAge(age) => self.membership.on_term_age(cx, from, age, &mut out.actions),

            Message::RecoveryQuery { .. }
            | Message::WantState { .. }
            | Message::Leaving { .. }
            | Message::WantSealedPresence { .. }
                if !self.server.admits_presence_query(cx, from) => {}
            Message::RecoveryQuery { nonce } => self.answer_recovery_query(from, nonce),
            Message::Leaving { nonce, within } if operator => {
                // A viewer can remove no host, and a notice of no length only asks for the version.
                let sender = from.as_operator().and_then(|it| cx.chain.fleet().operators().get(it));
                if within.is_zero() || sender.is_none_or(|it| it.key.is_none()) {
                    return self.answer_recovery_query(from, nonce);
                }
                let (date, answer) = (self.membership.date(cx.now), AfterSync::Notice(from, nonce));
                self.detections.on_notice_of_removal(cx.now, date, within, answer, &mut self.out);
            }
            Message::WantSealedPresence { nonce, .. } if operator => {
                self.answer_with_seal(from, nonce)
            }
            Message::Present { nonce, presence, unordered } => {
                self.on_present(from, nonce, presence, unordered)
            }
            Message::Freshness(message) if !operator => self.on_freshness(from, message),

            Message::Transfer(transfer::Message::ModuleExtent(digest, extent)) => {
                let is_neighbour = self.gossip.overlay().neighbours.contains(&from);
                self.storage.modules.on_extent(cx.now, (from, is_neighbour), digest, extent);
            }
            Message::Transfer(message) => {
                if let Some(query) = self.storage.on_message(cx, from, message, &mut out.actions) {
                    self.serve(from, query);
                }
            }
            Message::WantCommittee(first) => {
                self.lookahead.query(cx, first).into_iter().for_each(|it| self.serve(from, it))
            }
            Message::LaterCommittee(handovers, committee) => {
                if self.lookahead.on_committee(cx, from, handovers, committee).is_err() {
                    self.on_forged(from);
                }
            }
            Message::WantEvidence(signature) => self.serve_evidence(from, signature),
            Message::Evidence(candidate) => self.storage.evidence.on_evidence(
                cx,
                from,
                Copies::One(candidate),
                &mut out.actions,
            ),
            Message::Rivals(rivals) => self.storage.evidence.on_evidence(
                cx,
                from,
                Copies::Rivals(rivals),
                &mut out.actions,
            ),
            Message::Restoration(restoration::Message::Check { signature, input }) => {
                if may_witness(cx, cx.me, signature) {
                    self.intake.on_restoration(cx, from, (signature, input), &mut out.intake)
                }
            }
            Message::Restoration(message) => {
                self.storage.on_restoration(cx, from, message, &mut self.rng, &mut out.actions)
            }
            Message::WantModule { digest, offset } => {
                self.serve(from, Query::Module { digest, offset })
            }
            Message::Module { digest, offset, bytes } => self.storage.modules.on_chunk(
                cx,
                from,
                digest,
                (offset, bytes),
                &self.gossip.overlay().neighbours,
                &mut out.actions,
            ),

            Message::WantTimeline(index) if operator => self.serve(from, Query::Timeline(index)),
            Message::WantActivity if operator => self.serve(from, Query::Activity),
            Message::WantTallies(at) if operator => self.serve(from, Query::Tallies(at)),
            Message::WantCensus(nonce) if operator => self.serve(from, Query::Census(nonce, None)),
            Message::WantHarms(nonce) if operator => self.serve(from, Query::Harms(nonce)),
            Message::WantState { nonce, .. } if operator => {
                self.serve(from, Query::Census(nonce, Some(self.status().presence.into())))
            }
            Message::WantStops { started_us, first } if operator => {
                self.serve(from, Query::Stops { started_us, first })
            }
            Message::WantTimes(first) if operator => self.serve(from, Query::Times(first)),
            Message::FindOriginal(it) if operator => self.serve(from, Query::FindOriginal(it)),
            Message::WantOriginal(it) if operator => self.serve(from, Query::Original(it)),

            // The sender has no right to send these.
            Message::Freshness(_) => {}
            Message::WantSealedPresence { .. } | Message::Leaving { .. } => {}
            Message::WantTimeline(_) | Message::WantActivity | Message::WantTimes(_) => {}
            Message::FindOriginal(_) | Message::WantOriginal(_) | Message::WantTallies(_) => {}
            Message::WantCensus(_) | Message::WantState { .. } | Message::WantStops { .. } => {}
            Message::WantHarms(_) => {}
            // These are meant for an operator, or for the shell.
            Message::Census(..) | Message::State(..) | Message::Stops { .. } => {}
            Message::Timeline(..) | Message::Activity(_) | Message::Times(..) => {}
            Message::HasOriginal { .. } | Message::Original(_) | Message::Tallies(..) => {}
            Message::DiskFailing(_) | Message::Harms(..) => {}
            Message::Challenge(_) | Message::Echo(_) | Message::Beacons(_) => {}
            Message::Standby(_) => {}
        }
    }

    /// Whether `message` asks this host to volunteer for a replay that it cannot make. It then stays silent, so
    /// that it costs the submitter no more than a dead host does.
    fn cannot_help_with(&self, message: &Message) -> bool {
        use intake::Message::{Ask, Offer};
        matches!(*message, Message::Intake(Ask(it) | Offer(it))
            if self.chain.takes_reports(it) && self.unfit_for(Role::Replayer(it.build)).is_some())
    }

    /// A host answers even before its own recovery query has ended, so that a committee that
    /// restarts all at once can resume.
    fn answer_recovery_query(&mut self, to: HostId, nonce: u64) {
        let is_call = nonce == CALL_FOR_SEATS && self.chain.committee().has(to);
        if is_call && !self.could_take_a_seat() {
            return;
        }
        let (cx, mut presence) = (cx!(self), self.status().presence);
        // Members count losses to decide on a survey, which a power cut must not bring about.
        presence.lost &= to.as_operator().is_some() || self.startup.query.has_certain_loss();
        let is_member = cx.chain.committee().has(to);
        let unordered = if is_member { self.membership.may_have_sealed(cx) } else { Vec::new() };
        let (is_short, message) =
            (unordered.is_empty(), Message::Present { nonce, presence, unordered });
        if is_short {
            self.out.send(vec![to], message);
        } else {
            self.server.answer_with_unordered(cx, to, message, &mut self.out);
        }
    }

    fn on_present(
        &mut self,
        from: HostId,
        nonce: u64,
        presence: Presence,
        unordered: Vec<Signature>,
    ) {
        let cx = cx!(self);
        self.membership.on_present(cx, from, nonce, &presence);
        self.other_log.on_present(cx, from, &presence, &mut self.rng);
        self.next_block.iter_mut().for_each(|it| it.on_present(cx, from, nonce, presence));
        self.storage.on_extent(cx, from, presence.archived_through, &mut self.out.actions);
        if from.as_operator().is_none()
            && self.startup.query.on_present(cx, from, nonce, (presence, unordered))
        {
            let claimed = (presence.height, presence.sequence());
            self.gossip.on_answer(cx, from, claimed, &mut self.out.gossip);
        }
    }

    fn answer_with_seal(&mut self, to: HostId, nonce: u64) {
        let (cx, mut presence) = (cx!(self), self.status().presence);
        if let Some((_, key)) = self.membership.keys().seat(cx) {
            presence.seal = Some(key.seal(cx.chain.fleet().id(), &presence.statement(nonce)));
        }
        self.out.send(vec![to], Message::Present { nonce, presence, unordered: Vec::new() });
    }

    fn on_freshness(&mut self, from: HostId, message: freshness::Message) {
        // The caller may be far behind, and this host long retired. Its height tells the caller so.
        if let freshness::Message::Ask { nonce } = message
            && self.server.admits_presence_query(cx!(self), from)
        {
            self.answer_recovery_query(from, nonce);
        }
        let (cx, out) = (cx!(self), &mut self.out);
        let clock = self.gossip.clock(cx);
        if let Some(needed) =
            self.startup.on_freshness(cx, from, message, &self.membership, clock, &mut out.actions)
        {
            self.gossip.on_answer(cx, from, needed, &mut out.gossip);
        }
    }

    pub(super) fn serve(&mut self, to: HostId, query: Query) {
        let (cx, out) = (cx!(self), &mut self.out);
        match self.server.allows(cx, to).then(|| self.storage.modules.answer(&query)).flatten() {
            Some(answer) => self.server.answer(cx, to, answer, out),
            None => self.server.serve(cx, to, query, out),
        }
    }

    /// A candidate holds an exploit. It is shown only to operators and to the hosts that should keep
    /// it, and only once its signature is confirmed or in the log.
    fn serve_evidence(&mut self, to: HostId, signature: Signature) {
        let cx = cx!(self);
        let may_see = to.as_operator().is_some()
            || cx.chain.committee().has(to)
            || is_evidence_replica(cx, to, signature);
        // A member that was told to leave may have been broken into.
        if !may_see || cx.chain.fleet().is_leaving(to) {
            return;
        }
        let member = self.membership.member().filter(|_| cx.is_confirmed(signature));
        if let Some(candidate) = member.and_then(|member| member.candidate(signature)) {
            if self.server.allows(cx, to) {
                self.server.answer(cx, to, Message::Evidence(candidate.clone()), &mut self.out);
            }
        } else if let Some(height) = cx.chain.ordered_in(signature) {
            self.serve(to, Query::Evidence(height, signature));
        }
    }
}
