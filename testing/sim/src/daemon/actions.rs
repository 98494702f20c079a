//! Carries out a host's actions, once the checker has seen them.

use super::{CHECK_TAKES, Event, Machine, Task};
use crate::crowd::FIRST_MACHINE;
use crate::network::up_to;
use crate::trace::{self, note};
use crate::{Verdict, World};
use cordon_host::{Action, Input, LoggedBlock, Message, Query, Record, Reply, committee};
use cordon_ledger::{Context, HostId, Time, encode};
use std::sync::Arc;

impl World {
    /// Returns the action's answer, if it has one at once.
    pub(super) fn act(
        &mut self,
        at: usize,
        action: Action,
    ) -> Result<Option<Input>, crate::Broken> {
        let host = self.machines[at].host;
        let soon = |world: &mut Self, task| {
            let when = world.now + up_to(world.machines[at].sync_takes, &mut world.rng);
            world.task(at, when, task);
        };
        self.cores.iter_mut().for_each(|cores| cores.charge(host, &action));
        match action {
            Action::Send { to, message } => self.send(at, &to, message)?,
            Action::Enforce(signatures) => {
                note!(self, "h{host} ENFORCES {}", trace::signatures(&signatures));
                let cx @ Context { chain, confirmed, .. } =
                    self.machines[at].process().protocol.host().context();
                let is_ahead = |it| confirmed.epoch_of(it) > Some(chain.committee().epoch());
                self.checker.looked_ahead += u32::from(signatures.iter().copied().any(is_ahead));
                signatures.iter().try_for_each(|&it| self.checker.on_enforce(self.now, cx, it))?;
            }
            Action::Install(installed) => {
                let batch = &installed.block.batch;
                note!(self, "h{host} INSTALLS #{} {}", installed.height, trace::batch(batch));
                self.checker.on_install(self.now, host, &installed)?;
                self.add_joined_hosts();
                self.save(at, &Record::Block(LoggedBlock::new(&installed, 0)));
            }
            Action::Save(record) => {
                note!(self, "h{host} writes {}", trace::record(&record));
                self.checker.on_save(host, &record);
                if let Record::Block(logged) = &record {
                    self.checker.on_copied(host, logged)?;
                }
                self.save(at, &record);
            }
            Action::KeepCheckpoint(keep) => {
                note!(self, "h{host} {keep:?}");
                self.checker.on_keep(host, &keep)?;
                self.machines[at].process().store.keep(keep);
                self.flush_lazily(at);
            }
            Action::Prune(prune) => {
                note!(self, "h{host} {prune:?}");
                self.check_archived(at, prune.through)?;
                self.machines[at].process().store.prune(prune);
                self.flush_lazily(at);
            }
            Action::CheckPage(page) => {
                let takes = self.machines[at].check_delay + up_to(CHECK_TAKES, &mut self.rng);
                self.post(at, takes, Input::PageChecked(page.check()));
            }
            Action::Sync => {
                self.machines[at].process().syncs += 1;
                self.flush_by(at, self.now);
            }
            Action::Serve { to, query } => {
                let part = self.crowd.as_ref().and_then(|it| it.build.as_ref()?.serve(&query));
                let message = match query {
                    _ if part.is_some() => part,
                    Query::Module { digest, .. } => self.module_chunk(at, digest),
                    query => self.machines[at].process().store.reader().serve(query),
                };
                return Ok(Some(Input::Served { to, message, took: Time::ZERO }));
            }
            Action::FindSigners { signature, height } => {
                return Ok(Some(
                    self.machines[at].process().store.reader().find_signers(signature, height),
                ));
            }
            Action::Replay { job, module, input, .. } => self.start_replay(at, job, module, &input),
            Action::Follow { origin, module, submitted, .. } => {
                self.start_follow(at, origin, module, &submitted)
            }
            Action::LoadModule { module, fetched, .. } => {
                return Ok(self.start_load(at, module.digest, fetched));
            }
            // A simulated host has no servers to arm.
            Action::LoadHead { .. } => {}
            // Simulated holders answer only requests for chunks, as those of 0.3.0 do.
            Action::Stream(_) => {}
            Action::UnloadModule(digest) => drop(self.machines[at].programs.loaded.remove(&digest)),
            Action::Reply(request_id, reply) => {
                note!(self, "h{host} answers {reply:?} for bug {}", request_id.0 as u32);
                self.checker.on_reply(host, request_id, reply)?;
                if matches!(reply, Reply::Reported | Reply::Kept) {
                    self.checker.on_reported(host, request_id.0 as u32);
                }
                // A host that has been removed may never learn of that, and what it keeps goes with it.
                if reply == Reply::Kept && !self.chain().fleet().has(host) {
                    self.checker.excuse(host);
                }
            }
            Action::MakeTermKey(epoch) => soon(self, Task::MakeTermKey(epoch)),
            Action::EraseTermKey(key) => soon(self, Task::EraseTermKey(key)),
            Action::HighWater(height) => soon(self, Task::HighWater(height)),
            Action::NoteLift(lift) => {
                note!(self, "h{host} notes a lift at #{}", lift.height);
                self.machines[at].lifts.push((lift, false));
                self.task(at, self.now + self.machines[at].sync_takes, Task::SyncLift(lift));
            }
            Action::Warm(_) | Action::Reached(..) => {}
        }
        Ok(None)
    }

    fn send(&mut self, at: usize, to: &[HostId], message: Message) -> Verdict {
        self.check_claim_of_history(at, &message)?;
        let Machine { host, disk, .. } = &self.machines[at];
        let news = self.checker.on_send(*host, &message, disk)?;
        let lies = self.checker.lies(*host);
        self.ask_operator_for_module(at, to, &message);
        if lies {
            self.send_as_liar(at, to, message);
            return Ok(());
        }
        self.transmit(at, to, &encode(&message));
        self.answer_from_false_log(self.machines[at].host, to, &message);
        self.answer_with_false_committee(self.machines[at].host, to, &message);
        self.react_to_secret(self.machines[at].host, &message);
        if news {
            self.react_to_seal(at, &message);
        }
        Ok(())
    }

    pub(crate) fn transmit(&mut self, at: usize, to: &[HostId], bytes: &[u8]) {
        let Some(message) = Message::decode(bytes).map(Arc::new) else { return };
        if let Message::Committee(committee::Message::Confirm { list, .. }) = &*message {
            self.checker.on_proposed(list);
        }
        let Machine { host: from, key_changes, datacenter, .. } = self.machines[at];
        for &peer in to {
            let Some(&(home, twin)) = self.homes.get(peer.0 as usize) else { continue };
            if let Some(crowd) = self.crowd.as_mut().filter(|_| home >= FIRST_MACHINE) {
                let ends = ((at, datacenter), (home, crowd.datacenter_of(peer)));
                let copies = self.network.carry(ends, &message, &mut self.rng);
                for takes in copies.into_iter().flatten() {
                    crowd.deliver(self.now + takes, from, peer, message.clone());
                }
                continue;
            }
            for to in [home].into_iter().chain(twin) {
                let (sender, receiver) = (&self.machines[at], &self.machines[to]);
                if !sender.knows(peer, receiver.key_changes)
                    || self.adversary.apart.contains(&(at.min(to), at.max(to)))
                {
                    continue;
                }
                let ends = ((at, datacenter), (to, receiver.datacenter));
                let Some(waits) = self.machines[at].link.send(self.now, bytes.len()) else {
                    continue;
                };
                for takes in self.network.carry(ends, &message, &mut self.rng).into_iter().flatten()
                {
                    let packet = Event::Packet { from, key_changes, to, message: message.clone() };
                    self.schedule(self.now + waits + takes, packet);
                }
            }
        }
    }
}
