"""Shows that the checker can fail: each function here plants one breach in a sound record."""

import copy
from collections import defaultdict

from blocks import COVERED, CUMULATIVE, ORDINARY, read_run
from checker import breaches
from codec import H, cumulative_precommit, listed, number, report, sized, vote
from history import History

SIGNATURE, OTHER, DRAW = bytes(18), bytes(17) + b"\1", b"\3\0\0"
# For each module, its breaches.
DOCTORED = defaultdict(list)


def breaks(promise):
    def register(change):
        DOCTORED[change.__module__].append((promise, change))
        return change

    return register


class DoctoredRecord:
    """A copy of the record, the keys of its fleet, and a quiet time after its end to add events in.

    `then` may change the history that the checker has made of the record.
    """

    def __init__(self, events, h, plan):
        self.events, self.h, self.plan = copy.copy(events), h, plan
        self.later, self.index = (
            events[-1]["at"] + 100,
            min(i for i in h.candidates if i not in h.revoked and h.entries[i].fields[0] == 0),
        )
        self.bug, self.then = min(h.bugs[self.index]), lambda history: None

    def add(self, what, after=0, **fields):
        self.events.append({"what": what, "at": self.later + after, "sent": self.later, "host": 0, **fields})

    def call(self, what, bug, code, after=0, **reply):
        self.add(what, after, bug=bug, code=code, reply=reply, retry=None)

    def status(self, host=0, after=0, **changes):
        self.events.append(self.h.shown[host][-1] | {"sent": self.later + after, "at": self.later + after} | changes)

    def first_block(self, seats, batch=None, epoch=0, kind=ORDINARY, statement=vote, covered=(), unsealed=()):
        """Block 1 again, sealed with the real keys of these seats. `covered` and `unsealed` make blocks before it."""
        first = next(event for event in self.h.of["block"] if event["height"] == 1)
        batch = batch or [raw for _, raw in read_run(bytes.fromhex(first["block"]))[0].batch]
        head, fleet, members = self.h.roster.fleet, self.h.roster.fleet, list(self.h.chain.committees[0])
        for index, raw in enumerate([*covered, *batch], 1):
            head = H("block" if index <= len(covered) + 1 else "entry", head, number(index), raw)
        message = H("cordon statement", fleet, statement(epoch, 1 + len(covered), 0, head))
        seals = [self.plan.secret("term-0", members[seat]).as_term().sign(message).signature for seat in seats]
        run = b"".join(number(COVERED) + listed([raw]) + bytes(3) for raw in unsealed or covered)
        run += number(kind) + listed(batch) + number(0) + number(2 ** len(seats) - 1) + listed(seals)
        self.add("block", height=1, block=run.hex())

    def cumulative_seal(self):
        """Adds a sound reading of a member's disk. Returns the height of its last cumulative seal, and that evidence."""
        self.drop(lambda event: event["what"] in ("harm", "stored"))
        host, seals = max(self.h.sealed_cumulative.items(), key=lambda pair: max((s[1] for s in pair[1]), default=0))
        evidence = {entry.raw[1:].hex(): 0 for entry in self.h.signatures.values()}
        self.add("stored", host=host, spoiled=True, evidence=evidence)
        return max(height for _, height, _ in seals), evidence

    def candidate(self, reporters, data=None):
        """Other evidence for a signature, sealed with the real keys of these hosts."""
        signature, data = self.h.entries[self.index].raw[1:], data or self.h.candidates[self.index][0][0]
        seals = [
            number(n) + self.plan.secret("identity", n).seal(self.h.roster.fleet, report(signature, data))
            for n in reporters
        ]
        self.drop(lambda event: event.get("candidate", "").startswith(signature.hex()))
        self.add("evidence", candidate=(signature + sized(data) + listed(seals)).hex())

    def withhold(self, role):
        """Takes a candidate from a host that keeps it in this role, and if possible in no other."""

        def roles(read, index):
            entry, committees = self.h.entries[index], self.h.chain.committees
            hosts = committees[read["epoch"]], committees[entry.epoch], self.h.roster.replicas(entry.raw[1:])
            return [name for name, among in zip(("member", "retired", "replica"), hosts) if read["host"] in among]

        copies = ((read, index) for read in self.h.of["kept"] for index in read["served"])
        read, index = min(copies, key=lambda pair: (role not in roles(*pair), len(roles(*pair))))
        self.drop(lambda event: event is read)
        self.events.append(read | {key: [other for other in read[key] if other != index] for key in ("held", "served")})

    def drop(self, unwanted):
        self.events = [event for event in self.events if not unwanted(event)]

    def report_early(self, seconds):
        """Moves the report of the first fresh bug to this long before any host showed its entry."""
        index = min(i for i in self.h.candidates if self.h.entries[i].fields[0] == 0)
        at = min(self.h.reached(host, index, ready=False) for host in self.h.hosts) - seconds
        bug = min(self.h.bugs[index])
        self.drop(
            lambda event: (
                event["what"] in ("harm", "confirmed") or event["what"] == "detections" and event["bug"] == bug
            )
        )
        self.add("detections", bug=bug, code=202, reply={"status": "reported"}, retry=None, sent=at, at=at)


@breaks("certified")
def a_quorum_of_2f(p):
    p.first_block(range(2 * p.h.f))


@breaks("certified")
def one_member_sealing_for_all(p):
    p.first_block([0] * (2 * p.h.f + 1))


@breaks("certified")
def votes_from_another_epoch(p):
    p.first_block(range(2 * p.h.f + 1), epoch=1)


@breaks("certified")
def an_entry_with_no_certificate(p):
    p.status(height=len(p.h.entries) + 1)


@breaks("certified")
def a_run_under_ordinary_precommits(p):
    p.first_block(range(2 * p.h.f + 1), [SIGNATURE], kind=CUMULATIVE, covered=[OTHER])


@breaks("certified")
def a_covered_block_before_an_ordinary_one(p):
    p.first_block(range(2 * p.h.f + 1), [SIGNATURE], covered=[OTHER])


@breaks("certified")
def a_covered_block_that_the_seals_do_not_cover(p):
    run = {"kind": CUMULATIVE, "statement": cumulative_precommit, "covered": [OTHER], "unsealed": [SIGNATURE]}
    p.first_block(range(2 * p.h.f + 1), [SIGNATURE], **run)


@breaks("certified")
def a_run_that_holds_a_draw(p):
    p.first_block(range(2 * p.h.f + 1), [SIGNATURE], kind=CUMULATIVE, statement=cumulative_precommit, covered=[DRAW])


@breaks("certified")
def a_covered_block_that_comes_last(p):
    p.add("block", height=1, block=(number(COVERED) + listed([SIGNATURE]) + bytes(3)).hex())


@breaks("one_log")
def a_fork_in_a_sound_run(p):
    p.first_block(range(2 * p.h.f + 1), [SIGNATURE], kind=CUMULATIVE, statement=cumulative_precommit, covered=[OTHER])


@breaks("covered_verified")
def a_cumulative_seal_with_no_evidence(p):
    _, evidence = p.cumulative_seal()
    del evidence[next(iter(evidence))]


@breaks("covered_verified")
def a_cumulative_seal_before_its_evidence(p):
    height, evidence = p.cumulative_seal()
    evidence[next(iter(evidence))] = height


@breaks("verified")
def f_reports(p):
    p.candidate(p.plan.liars[: p.h.f])


@breaks("verified")
def reports_by_members(p):
    p.candidate(list(p.h.chain.committees[p.h.entries[p.index].epoch])[: p.h.f + 1])


@breaks("verified")
def a_harmless_input(p):
    p.candidate(p.plan.liars[: p.h.f + 1], b"R\0\0\0")


@breaks("verified")
def a_harmless_input_beside_the_true_candidate(p):
    p.candidate(p.plan.liars[: p.h.f + 1], b"R\0\0\0")
    p.events += [
        event for event in p.h.of["evidence"] if event["candidate"].startswith(p.h.entries[p.index].raw[1:].hex())
    ]


@breaks("evidence_kept")
def lost_evidence(p):
    p.drop(lambda event: event.get("candidate", "").startswith(p.h.entries[p.index].raw[1:].hex()))


@breaks("evidence_kept")
def a_member_with_no_candidate(p):
    p.withhold("member")


@breaks("evidence_kept")
def a_replica_with_no_candidate(p):
    p.withhold("replica")


@breaks("evidence_kept")
def a_retired_member_with_no_candidate(p):
    p.withhold("retired")


@breaks("evidence_private")
def a_candidate_given_to_anyone(p):
    p.add("evidence_request", replica=False, answered=True)


@breaks("evidence_private")
def a_host_that_answers_nobody(p):
    p.add("evidence_request", replica=True, answered=False)


@breaks("evidence_private")
def nobody_asked(p):
    p.drop(lambda event: event["what"] == "evidence_request")


@breaks("keys_erased")
def a_retired_key(p):
    p.add("calm", at=p.later + 1)
    p.drop(lambda event: event is p.h.of["calm"][0])
    p.status(epoch=p.h.chain.epoch)
    p.add("keys", keys=[key.hex() for key in p.h.chain.committees[0].values()])


@breaks("one_log")
def a_fork_with_sound_seals(p):
    p.first_block(range(2 * p.h.f + 1), [bytes(18)])


@breaks("one_log")
def another_head(p):
    p.status(head="00" * 32)


@breaks("one_log")
def a_gap(p):
    p.add("log", entries=p.h.of["log"][0]["entries"][1:])


@breaks("durable")
def ready_after_a_rollback(p):
    p.status(height=1, head=p.h.entries[1].hash.hex())


def ready_without_the_last_block(p, disks):
    """The power goes long after the last block, which only this many members' disks have."""
    last = p.h.entries[p.h.floor(0, p.later)]
    p.add("harm", -3, episode=-1, harm="kill", who="all", disk="unsynced", hosts=list(p.h.hosts), beyond=False)
    quorum = [member for member in p.h.chain.committees[last.epoch] if member != 0][:disks]
    for host in p.h.hosts:
        p.add("disk", -2, host=host, block=last.height - (host not in quorum), lock=0, candidates=[], confirmed=[])
        p.add("start", -1, host=host)
    p.add("heal", -1, episode=-1)
    before = max(index for index, entry in p.h.entries.items() if entry.height < last.height)
    p.status(height=before, head=p.h.entries[before].hash.hex(), ready=True)


@breaks("durable")
def ready_without_a_block_that_a_quorum_had_at_a_power_cut(p):
    ready_without_the_last_block(p, 2 * p.h.f + 1)
    # Only the disks may speak for the block here.
    p.then = lambda history: setattr(history, "saved", lambda at: 0)


@breaks("durable")
def ready_without_an_old_block_that_nobody_had_synced(p):
    ready_without_the_last_block(p, 0)


@breaks("durable")
def an_answer_before_catching_up(p):
    p.drop(lambda event: event["what"] == "status" and event["host"] == 0)
    p.add("start", -1)
    p.call("check", p.bug, 200, verdict="allow")


@breaks("durable")
def a_vanished_entry(p):
    p.add("log", entries=p.h.of["log"][0]["entries"][:1])


@breaks("pruned_safely")
def an_archivist_that_prunes(p):
    p.add("log", host=next(iter(p.h.chain.committees[0])), first=2, entries=[])


@breaks("pruned_safely")
def pruning_beyond_the_checkpoint(p):
    p.add("log", host=min(set(p.h.hosts) - p.h.chain.committees[0].keys()), first=len(p.h.entries) + 1, entries=[])


@breaks("synced_first")
def a_seal_with_no_vote_on_the_disk(p):
    p.drop(lambda event: event["what"] == "harm")
    host = max(p.h.sealed, key=lambda host: len(p.h.sealed[host]))
    height = max(height for _, height, _ in p.h.sealed[host])
    p.add("disk", host=host, block=height - 1, lock=height - 1, candidates=[], confirmed=[])


@breaks("forgery_refused")
def a_start_on_a_planted_block(p):
    p.add("planted", code=-9, said="")


@breaks("newer_refused")
def a_start_on_a_newer_store(p):
    p.add("newer", code=-9, said="")


@breaks("variants_blocked")
def a_variant_allowed(p):
    p.call("check", p.bug, 200, verdict="allow")


@breaks("no_false_block")
def a_legitimate_request_blocked(p):
    p.call("check", None, 200, verdict="block", entry=p.index)


@breaks("revocation")
def a_lost_revocation(p):
    p.add("command", words=["revoke", p.index], bug=p.bug, code=0)


@breaks("revocation")
def a_revoked_signature_enforced(p):
    if not p.h.revoked:  # On a very slow machine no revocation may have got through.
        return a_lost_revocation(p)
    p.call("check", p.bug, 200, verdict="block", entry=min(p.h.revoked))


@breaks("explicit_busy")
def busy_with_no_retry_after(p):
    p.call("detections", p.bug, 429, status="busy")


@breaks("explicit_busy")
def no_answer(p):
    p.call("check", None, None)


@breaks("progress")
def a_detection_forgotten(p):
    p.call("detections", "fresh/8000", 202, status="reported")


@breaks("progress")
def a_stranded_hosts_detection_forgotten(p):
    p.add("harm", -2, episode=-1, harm="strand", who="ordinary", disk="empty", hosts=[0], beyond=False)
    p.add("start", -1)
    p.call("detections", "fresh/8000", 202, status="reported")
    p.add("heal", 1, episode=-1)


@breaks("complete")
def an_unfinished_record(p):
    p.drop(lambda event: event["what"] == "end")


@breaks("confirmed_in_1s")
def a_late_certificate(p):
    p.report_early(1.01)


@breaks("installed_in_2s")
def a_host_that_never_installs(p):
    p.report_early(0.5)
    p.drop(lambda event: event["what"] == "status" and event["host"] == 0)


@breaks("ordered_in_1s")
def a_late_block(p):
    p.report_early(1.01)


@breaks("logged_in_2s")
def a_late_entry(p):
    p.report_early(2.01)


@breaks("caught_up_in_5s")
def a_slow_return(p):
    p.add("harm", -1, episode=-1, harm="cut", who="ordinary", disk="kept", hosts=[0], beyond=False)
    p.add("heal", episode=-1)
    p.status(1, -0.5, height=len(p.h.entries) + 1)
    p.status(0, 5.01, height=len(p.h.entries) + 1)


@breaks("checked_in_1s")
def a_guard_that_is_too_busy(p):
    p.call("check", p.bug, 200, verdict="unchecked", reason="busy")


@breaks("answered_in_10s")
def a_slow_answer(p):
    p.call("check", None, 200, 10.01, verdict="allow")


def doctor(events, plan, module):
    """Returns the doctored records in which the checker found no new breach of the right promise."""
    sound, missed, doctored = History(events), [], DOCTORED[module]
    before = breaches(sound, timed=True)
    for promise, change in doctored:
        change(record := DoctoredRecord(events, sound, plan))
        record.then(history := History(record.events))
        if not set(breaches(history, timed=True, only=[promise])[promise]) - set(before[promise]):
            missed.append(change.__name__)
    print(f"the checker caught {len(doctored) - len(missed)} of {len(doctored)} doctored records")
    return missed
