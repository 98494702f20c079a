"""Promises that hold however slow the machine is. Each check yields its breaches, in words."""

from bisect import bisect_left, bisect_right
from functools import cache
from math import inf

from codec import detection, report, sealed_by
from faults import LOST_DISKS
from history import kept_detections, lets_pass
from inputs import FIXTURES, bugs_in

from services import build_of

# The threat model gives replicas "normally" half a second to copy a candidate. A flood's 1,100 take longer.
COPYING = 10
REPLIES = {
    "check": {(200, "allow"), (200, "unchecked"), (200, "block"), (503, "catching_up")},
    "detections": {(200, "covered"), (202, "reported"), (422, "not_an_exploit"), (422, "unchecked"), (422, "revoked"), (429, "busy")},
}


def certified(h):
    """All that a host shows is under a certificate that verifies."""
    yield from h.unsound
    for host in h.hosts:
        if (most := h.floor(host, float("inf"))) > len(h.entries):
            yield f"host {host} showed {most} entries, and certificates cover {len(h.entries)}"


def verified(h):
    """Each signature is for a true bug that was detected, and every candidate for it has f+1 reports from outside its committee or the one before."""
    detected = {call["bug"] for call in h.of["detecting"] + h.of["detections"]}
    for index, entry in h.signatures.items():
        for data, reports in h.candidates.get(index, []):
            if not bugs_in(h.chain.services.names[entry.fields[0]], data) & detected:
                yield f"an input behind entry {index} trips no bug that was detected"
            if len(reports) != h.f + 1 or any(a >= b for (a, _), (b, _) in zip(reports, reports[1:])):
                yield f"a candidate for entry {index} has not exactly f+1 reports, in ascending order"
            statements = report(entry.raw[1:], data), detection(entry.raw[1:])
            # Restored evidence may have reporters that joined after the entry.
            seals, keys, fleet = dict(reports), h.chain.registry.keys_held, h.roster.fleet
            sealers = [{n for n, key in keys if n in seals and sealed_by(key, seals[n], fleet, it)} for it in statements]
            good = max(sealers, key=len)
            epochs = entry.epoch, max(entry.epoch - 1, 0)
            if len(outside := max((good - h.chain.committees[it].keys() for it in epochs), key=len)) <= h.f:
                yield f"entry {index} has {len(outside)} sound reports from outside its committee, and {len(good)} in all"
    for bug, indexes in h.indexes.items():
        signatures = {h.entries[index].raw[1:] for index in indexes}
        if bug not in FIXTURES and len(signatures) > len(set(map(build_of, signatures))):
            yield f"{bug} is behind entries {sorted(indexes)}"


def may_be_gone(h, index):
    """Whether more than f members lost their disks at once, when no other host can be counted on to have had a copy."""
    entry = h.entries[index]
    signers = {host for host, seals in h.sealed.items() if any(height == entry.height for _, height, _ in seals)}
    replicas = h.roster.replicas(entry.raw[1:]) & set(h.hosts)

    def lost(host, since, wipe):
        harms = (harm for at, end, _, harm in h.spans[host] if at <= wipe["at"] and since <= end)
        return any(harm["disk"] in LOST_DISKS and harm["height"] >= index for harm in harms)

    for wipe in (harm for harm in h.of["harm"] if harm["beyond"] and harm["height"] >= index):
        settled = wipe["at"] - COPYING
        if all(lost(host, 0, wipe) for host in signers):
            if index > h.longest(settled) or all(lost(host, settled, wipe) for host in replicas):
                return True
    return False


def evidence_kept(h):
    """A signature's candidate is given by each member, each host that sat when it was certified, and each replica."""
    kept = {read["host"]: read for read in h.of["kept"]}
    served = {host: set(read["served"]) for host, read in kept.items()}
    # Each machine read its own hosts, under the committee of that moment.
    epochs, gone = {read["epoch"] for read in kept.values()}, False
    for index, entry in ((index, h.entries[index]) for index in h.latest.values()):
        owed = {epoch: h.chain.holders(entry, min(epoch, h.chain.epoch)) for epoch in epochs}
        holders = [host for host, read in kept.items() if host in owed[read["epoch"]]]
        if not any(index in served[host] for host in holders) and may_be_gone(h, index):
            gone = True
        elif index not in h.candidates:
            yield f"no host has the evidence for entry {index}"
        elif lacking := [host for host in holders if index <= kept[host]["height"] and index not in served[host]]:
            yield f"hosts {lacking} did not give the evidence for entry {index}"
    for host, read in kept.items():
        if withheld := set(read["held"]) - served[host]:
            yield f"host {host} named the reporters of entry {min(withheld)}, and did not give its candidate"
    for command in h.of["command"]:
        if command["words"] == ["audit"] and command["code"] and not gone:
            yield f"cordon audit failed: {command['said'][:500]}"


def evidence_private(h):
    """An ordinary host is given the candidates of which it is a replica, and no others."""
    for ask in h.of["evidence_request"]:
        if ask["answered"] and not ask["replica"]:
            yield f"host {ask['host']} gave an exploit to a host that does not keep it"
        elif ask["replica"] and not ask["answered"]:
            yield f"host {ask['host']} did not answer a replica, so its refusals show nothing"
    if {ask["replica"] for ask in h.of["evidence_request"]} != {False, True}:
        yield "liars did not ask both for a candidate that they keep and for one that they do not"


def keys_erased(h):
    """No host ends with a term key whose last committee had handed over before the load ended."""
    epoch = max((s["epoch"] for s in h.of["status"] if h.of["calm"] and s["at"] < h.of["calm"][0]["at"]), default=0)
    last_use = {key.hex(): used for used, committee in enumerate(h.chain.committees) for key in committee.values()}
    for read in h.of["keys"]:
        for used in (last_use[key] for key in read["keys"] if last_use.get(key, epoch) < epoch):
            yield f"host {read['host']} still has its key for epoch {used}"


def one_log(h):
    """Every head, committee and page that any host ever showed belongs to the one log."""
    yield from h.forks
    for s in h.of["status"]:
        if s["height"] in h.entries and s["head"] != h.entries[s["height"]].hash.hex():
            yield f"host {s['host']} showed another entry {s['height']} {h.when(s['at'])}"
        if s["epoch"] <= h.chain.epoch and s["committee"] != list(h.chain.committees[s["epoch"]]):
            yield f"host {s['host']} showed a committee for epoch {s['epoch']} that the log does not draw"
    log = [[index, entry.hash.hex()[:16], entry.kind] for index, entry in h.entries.items()]
    for read in h.of["log"]:
        if read["entries"] != log[read.get("first", 1) - 1 :][: len(read["entries"])]:
            yield f"host {read['host']}'s log has a gap, or another entry"


def durable(h):
    """No entry vanishes, and a host that comes back catches up before it answers."""
    saved = cache(h.saved)
    starts = {host: [start["at"] for start in events] for host, events in h.starts.items()}

    def owed(host, at):
        started = starts[host][max(0, bisect_right(starts[host], at) - 1)]
        return max(h.floor(host, at), saved(started))

    for s in h.of["status"]:
        if s["ready"] and s["height"] < (height := owed(s["host"], s["sent"])):
            if s["height"] >= h.survived(s["host"], s["sent"]):
                continue
            yield f"host {s['host']} was ready with {s['height']} entries of {height} {h.when(s['at'])}"
    for call in h.of["check"]:
        if must_block(h, call, owed(call["host"], call["sent"])) and not must_block(
            h, call, h.floor(call["host"], call["sent"])
        ):
            yield f"host {call['host']} allowed {call['bug']}, saved before it started, {h.when(call['at'])}"
    height = h.longest(h.of["calm"][0]["at"]) if h.of["calm"] else 0
    lengths = {read["host"]: read.get("first", 1) - 1 + len(read["entries"]) for read in h.of["log"]}
    for host in h.hosts:
        if lengths.get(host, 0) < height:
            yield f"host {host} ended with {lengths.get(host, 0)} entries of {height}"


def pruned_safely(h):
    """A host drops only the blocks that a checkpoint names, and only if it cannot be seated."""
    checkpoints = [entry for entry in h.entries.values() if entry.kind == "checkpoint" and entry.fields[2]]
    for read in h.of["log"]:
        # A host that was away may have made a state transfer, and then has only the blocks after that checkpoint.
        was_away = h.spans[read["host"]] or read["host"] not in h.hosts
        through = max((entry.height if was_away else entry.fields[2] for entry in checkpoints), default=0)
        if (dropped := read.get("first", 1) - 1) and read["host"] in h.chain.committees[0]:
            yield f"archivist {read['host']} ended without the first {dropped} entries"
        elif dropped and not was_away and h.roster.hosts[read["host"]].eligible:
            yield f"host {read['host']}, which can be seated, dropped the first {dropped} entries"
        elif dropped in h.entries and h.entries[dropped].height > through:
            yield f"host {read['host']} dropped entry {dropped}, which no checkpoint allows"


def synced_first(h):
    """A disk that was read after a crash has each precommit that its host had been seen to seal, or that block."""
    for disk in h.of["disk"]:
        harms = (harm for at, _, _, harm in h.spans[disk["host"]] if at < disk["at"])
        forgotten = max((harm["height"] for harm in harms if harm["disk"] in LOST_DISKS), default=-1)
        seals = (height for at, height, before in h.sealed[disk["host"]] if at < disk["at"] and before > forgotten)
        if (height := max(seals, default=0)) > max(disk["block"], disk["lock"]):
            yield f"host {disk['host']} sealed block {height}, and its disk had no such vote {h.when(disk['at'])}"


def covered_verified(h):
    """Before it sealed a cumulative certificate, a member had on its disk the evidence of every signature in its log."""
    for read in h.of["stored"]:
        host, evidence = read["host"], read["evidence"]
        # A disk is read just after its harm is noted, and just before it is spoiled.
        lost = (harm for at, _, _, harm in h.spans[host] if at < read["at"] and harm["disk"] in LOST_DISKS)
        forgotten = max((harm["height"] for harm in lost if read["spoiled"] or harm["end"] < read["at"]), default=-1)
        heights = sorted({n for at, n, before in h.sealed_cumulative[host] if at < read["at"] and before > forgotten})
        for index, entry in h.signatures.items():
            for height in heights[bisect_left(heights, entry.height) :][:1]:
                if evidence.get(entry.raw[1:].hex(), inf) >= height:
                    yield f"host {host} sealed a cumulative certificate at height {height} without the evidence of entry {index}"


def forgery_refused(h):
    """A host does not start on a log into which someone with its `disk.key` has put a signature."""
    for start in h.of["planted"]:
        if start["code"] != 1 or "forged" not in start["said"]:
            yield f"host {start['host']} did not refuse a planted block: {start['said']}"


def newer_refused(h):
    """A host does not start on a store that a newer version wrote."""
    for start in h.of["newer"]:
        if start["code"] != 1 or "newer version" not in start["said"]:
            yield f"host {start['host']} did not refuse a newer version's record: {start['said']}"


def must_block(h, call, height):
    """Whether this call let an attack pass that a log of this height covers."""
    indexes = h.indexes.get(call["bug"])
    if not lets_pass(call) or not indexes:
        return False
    # A bug from the fixtures can need several signatures. Any other needs one, on a build that has been enrolled.
    activated = (max(i, h.chain.services.activated.get(h.entries[i].fields[0], inf)) for i in indexes)
    if (max(indexes) if call["bug"] in FIXTURES else min(activated)) > height:
        return False
    revoking = (c for c in h.of["commanding"] if c["words"][0] == "revoke" and c["at"] <= call["at"])
    return not any(c["bug"] == call["bug"] for c in revoking)


def variants_blocked(h):
    """A host that has shown a signature blocks variants that no reporter saw."""
    for call in h.of["check"]:
        if must_block(h, call, h.floor(call["host"], call["sent"])):
            yield f"host {call['host']} allowed {call['bug']} {h.when(call['at'])}"


def no_false_block(h):
    """A legitimate request is never blocked or reported, and an attack only by its own signature."""
    for call in h.of["check"] + h.of["detections"]:
        entry, bug = call["reply"].get("entry"), call["bug"]
        if not bug and (entry or call["code"] == 202 or call["reply"].get("verdict") == "block"):
            yield f"host {call['host']} took a legitimate request for an attack {h.when(call['at'])}"
        elif entry and (entry not in h.signatures or bug not in FIXTURES and bug not in h.bugs[entry]):
            yield f"host {call['host']} answered {bug} with entry {entry} {h.when(call['at'])}"


def revocation(h):
    """What `cordon revoke` confirmed is in the log, lifts the signature, and keeps it out."""
    for command in h.of["command"]:
        if command["words"][0] == "revoke" and command["code"] == 0 and isinstance(command["words"][1], int):
            if command["words"][1] not in h.revoked:
                yield f"the revocation of entry {command['words'][1]} is not in the log"
    for call in h.of["check"]:
        if (index := h.revoked.get(call["reply"].get("entry"))) and index <= h.floor(call["host"], call["sent"]):
            yield f"host {call['host']} blocked by revoked entry {call['reply']['entry']} {h.when(call['at'])}"
    for index, entry in h.signatures.items():
        if not entry.effective:
            yield f"entry {index} is a signature that was in force already, revoked, or for a retired build"


def explicit_busy(h):
    """A running host gives a documented answer to every call, and never dies."""
    down = {host: list(h.down(host)) for host in h.times}
    for call in h.of["check"] + h.of["detections"]:
        reply, host = call["reply"], call["host"]
        if call["code"] is None:
            if any(killed <= call["at"] and call["sent"] <= back for killed, back in down[host]):
                continue
        if (call["code"], reply.get("verdict") or reply.get("status")) not in REPLIES[call["what"]]:
            yield f"host {host} answered {call['what']} with {call['code']} {reply} {h.when(call['at'])}"
        elif call["code"] == 429 and not call["retry"] or call["bug"] and reply.get("status") in ("not_an_exploit", "unchecked"):
            yield f"host {host} refused {call['bug']} with {reply} {h.when(call['at'])}"
    for death in h.of["died"]:
        yield f"host {death['host']} died with code {death['code']} {h.when(death['at'])}"


def progress(h):
    """Each accepted detection is confirmed without being sent again, unless its host's disk was lost since."""
    for stuck in h.of["stuck"]:
        yield f"in episode {stuck['episode']}, two minutes were not enough for this: {stuck['why']}"
    lost = {}
    for call in kept_detections(sorted(h.of["harm"] + h.of["start"] + h.of["detections"], key=lambda e: e["at"])):
        if not h.indexes.get(bug := call["bug"]):
            lost[bug] = f"host {call['host']} accepted {bug} {h.when(call['at'])}, and it was never confirmed"
    yield from lost.values()


def complete(h):
    """The audit itself did its work, so that no promise holds for want of trying."""
    yield from (f"the audit failed: {event['error']}" for event in h.of["failed"])
    unread = any({read["host"] for read in h.of[what]} != set(h.hosts) for what in ("log", "kept", "keys"))
    if unread or len(h.of["end"]) < len(h.of["fleet"]):
        yield "a machine's record is missing or unfinished"
    if not (h.signatures and h.chain.epoch and h.of["harm"] and h.of["lies"] and h.enforcement.lists):
        yield "there was no signature, no rotation, no fault, no lie or no certificate of confirmation"
    if not any(h.sealed_cumulative.values()):
        yield "there was no cumulative certificate"
    if h.of["fleet"][0].get("pruning") and not any(read["first"] > 1 for read in h.of["log"]):
        yield "no host pruned its log"
    if h.of["fleet"][0]["races"] and not (any(aim["hit"] for aim in h.of["aim"]) and h.enforcement.listed):
        yield "the relay never held the log up"


CHECKS = [
    certified,
    verified,
    evidence_kept,
    evidence_private,
    keys_erased,
    one_log,
    durable,
    pruned_safely,
    synced_first,
    covered_verified,
    forgery_refused,
    newer_refused,
    variants_blocked,
    no_false_block,
    revocation,
    explicit_busy,
    progress,
    complete,
]
