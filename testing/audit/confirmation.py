"""Promises about signatures that are enforced before the log has them: section 9 of docs/safety.md."""

from functools import cache
from math import inf

from faults import LOST_DISKS
from history import RESTARTS, lets_pass
from inputs import FIXTURES

from services import name_of

UNORDERED, MORE, UNKNOWN = "in force, and not in the log yet", "confirmed    and ", "nor a bug"


def confirmed_soundly(h):
    """Each certificate on the wire has 2f+1 seals of the committee that sat at its height, for signatures that were open there."""
    e = h.enforcement
    yield from e.unsound
    for seen, signatures in e.lists:
        if seen.epoch != (h.entries[seen.entries + 1].epoch if seen.entries + 1 in h.entries else h.chain.epoch):
            yield f"certificate {seen.number} of epoch {seen.epoch} names a height at which another committee sat"
        for signature in signatures:
            earlier = [index for index in e.indexes.get(signature, []) if index <= seen.entries]
            if earlier and h.allowed.get(earlier[-1], inf) > seen.entries:
                yield f"certificate {seen.number} of epoch {seen.epoch} has {signature.hex()}, which was not open at its height"


def lists_grow(h):
    """A certificate has all that the earlier ones of its committee had, less what the log has settled."""
    e, waiting = h.enforcement, {}
    for seen, signatures in sorted(e.lists, key=lambda pair: pair[0][1:3]):
        waiting = {
            signature: earlier
            for signature, earlier in waiting.items()
            if earlier.epoch == seen.epoch
            and e.ordered(signature, earlier.entries) > seen.entries
        }
        for signature, earlier in waiting.items():
            if earlier.number < seen.number and signature not in signatures:
                yield f"certificate {seen.number} of epoch {seen.epoch} lacks {signature.hex()}, which {earlier.number} had"
        waiting = dict.fromkeys(signatures, seen) | waiting


def ahead_of_the_log(h):
    """Each time that a host enforced without an entry: (the event, what it enforced, the signatures that this can be)."""
    for event in h.of["confirmed"]:
        for signature in event["added"]:
            yield event, signature, [bytes.fromhex(signature)]
    for call in h.of["check"] + h.of["detections"]:
        reply = call["reply"]
        if (
            (reply.get("verdict") == "block" or reply.get("status") == "covered")
            and "entry" not in reply
            and call["bug"]
        ):
            yield call, call["bug"], h.enforcement.signatures.get(call["bug"], [])


def within_reach(h, event, signatures):
    """The certificates and vouchers that the host can have had by then, with their signatures. A member can assemble its own."""
    for signature in signatures:
        for c in h.enforcement.seen.get(signature, []) + h.enforcement.vouchers.get(signature, []):
            if c.at <= event["at"] or event["host"] in h.chain.committees[c.epoch]:
                yield signature, c


def confirmed_first(h):
    """A host enforces a signature only once a certificate or a voucher for it has crossed the relay."""
    for event, what, signatures in ahead_of_the_log(h):
        host = event["host"]
        if not any(within_reach(h, event, signatures)) and not killed_with_its_certificate(h, host, event["at"]):
            yield f"host {host} enforced {what} with no certificate {h.when(event['at'])}"


def killed_with_its_certificate(h, host, at):
    """Whether it was a member, and showed nothing new before a kill, so that it may never have sent what it had assembled."""
    shown = [status for status in h.shown[host] if status["at"] <= at]
    killed = min(
        (began for began, _, _, harm in h.spans[host] if began >= at and harm["harm"] in RESTARTS), default=inf
    )
    return shown and host in shown[-1]["committee"] and killed < inf and h.floor(host, killed) == h.floor(host, at)


def nothing_returns(h):
    """A certificate has no effect on a host whose log has since held the signature, even if that is allowed again."""
    e = h.enforcement
    for event, what, signatures in ahead_of_the_log(h):
        host, height = event["host"], e.height(event["host"], event["sent"])
        ends = (e.ordered(s, c.entries) for s, c in within_reach(h, event, signatures))
        if any(within_reach(h, event, signatures)) and all(end <= height for end in ends):
            yield f"host {host} enforced {what} on a certificate that its log had superseded {h.when(event['at'])}"


def reaches_the_log(h):
    """Whatever was confirmed gets an entry, even if its build is retired meanwhile."""
    e = h.enforcement
    confirmed = {(signature, c.entries): c.at for signature, seen in e.seen.items() for c in reversed(seen)}
    confirmed |= {(signature, 0): at for signature, at in e.listed.items()}
    lost = {}
    for (signature, entries), at in confirmed.items():
        if e.ordered(signature, entries) == inf:
            lost[signature] = f"{signature.hex()} was confirmed {h.when(at)}, and never reached the log"
    yield from lost.values()


def candidates_synced(h):
    """A disk that was read after a crash has the candidate, or the block, of each signature that its host had sealed."""
    e, lengths = h.enforcement, {entry.height: index for index, entry in h.entries.items()}
    for disk in h.of["disk"]:
        host, height, candidates = (
            disk["host"],
            lengths.get(disk["block"], 0),
            set(map(bytes.fromhex, disk["candidates"])),
        )
        harms = (harm for at, _, _, harm in h.spans[host] if at < disk["at"])
        forgotten = max((harm["height"] for harm in harms if harm["disk"] in LOST_DISKS), default=-1)
        for seen, signatures in e.lists:
            if seen.signers.get(host, inf) < disk["at"] and seen.entries > forgotten:
                if any(e.ordered(s) > height for s in signatures - candidates):
                    yield f"host {host} sealed certificate {seen.number} of epoch {seen.epoch}, and its disk lacked a candidate {h.when(disk['at'])}"


@cache
def lapses(h):
    """Each attack that was allowed after some host had enforced its signature: (the call, why it was owed or None)."""
    e, found, blocked = h.enforcement, [], {}
    revoking = {}
    for command in h.of["commanding"]:
        if command["words"][0] == "revoke":
            revoking.setdefault(command["bug"], command["at"])
    for call in h.of["check"]:
        host, bug, verdict = call["host"], call["bug"], call["reply"].get("verdict")
        if not bug or bug in FIXTURES or revoking.get(bug, inf) <= call["at"]:
            continue
        run = host, e.started(host, call["sent"]), bug
        if verdict == "block":
            blocked.setdefault(run, call["at"])
        elif lets_pass(call):
            signatures = [s for s in e.signatures.get(bug, []) if e.listed.get(s, inf) <= call["sent"]]
            signatures = [s for s in signatures if e.was_activated(s, e.height(host, call["sent"]))]
            reasons = [owed(h, call, s) for s in signatures]
            if blocked.get(run, inf) <= call["sent"]:
                reasons.append("it had blocked that")
            if any(reasons) or any(e.shown(host, s) <= call["sent"] for s in signatures):
                found.append((call, next(filter(None, reasons), None)))
    return found


def owed(h, call, signature):
    """Why this host had to enforce this confirmed signature when it was called, if it had to."""
    e, host = h.enforcement, call["host"]
    started = e.started(host, call["sent"])
    if e.shown(host, signature, started) <= call["sent"]:
        return "it had shown that signature"
    if on_disk(h, host, signature, started):
        return "the certificate was on its disk"
    for epoch in {c.epoch for c in e.seen.get(signature, [])}:
        if sum(kept(h, member, signature, started, call["at"]) for member in h.chain.committees[epoch]) > 2 * h.f:
            return "a quorum had the certificate before it started"


def on_disk(h, host, signature, before):
    """Whether the audit found a certificate for it on the host's disk, after the last kill before that time."""
    killed = max((at for at, _, _, harm in h.spans[host] if at < before and harm["harm"] in RESTARTS), default=inf)
    return any(
        d["host"] == host and killed <= d["at"] <= before and signature.hex() in d["confirmed"] for d in h.of["disk"]
    )


def kept(h, member, signature, start, end):
    """Whether the member had shown its certificate or its entry before `start`, and cannot have lost it by `end`."""
    e = h.enforcement
    shown = min(e.certified.get((member, signature), inf), h.reached(member, e.ordered(signature), 0, ready=False))
    kills = [harm for at, _, _, harm in h.spans[member] if shown <= at <= end and harm["harm"] in RESTARTS]
    return shown <= start and all(on_disk(h, member, signature, harm["end"]) for harm in kills)


def never_lifted(h):
    """Only a revocation lifts what a host enforces, and a host that restarts is ready only with what a quorum had confirmed."""
    e = h.enforcement
    for call, why in lapses(h):
        if why:
            yield f"host {call['host']} allowed {call['bug']} {h.when(call['at'])}, though {why}"
    for event in h.of["confirmed"]:
        for signature in map(bytes.fromhex, event["gone"]):
            if e.ordered(signature) > event["height"]:
                yield f"host {event['host']} dropped {signature.hex()}, which its log lacked, {h.when(event['at'])}"


def stays_revoked(h):
    """Once `cordon revoke` has returned, no host that has its entry blocks the bug, on any build, until `cordon allow`."""
    revoked, allowing = {}, {}
    for command in h.of["commanding"]:
        if command["words"][0] == "allow":
            allowing |= dict.fromkeys(h.bugs[command["words"][1]], command["at"])
    for command in h.of["command"]:
        if command["words"][0] == "revoke" and command["code"] == 0:
            indexes = [index for entry, index in h.revoked.items() if command["bug"] in h.bugs[entry]]
            revoked[command["bug"]] = min(indexes, default=inf)
            if not indexes:
                yield f"cordon revoke returned for {command['bug']} {h.when(command['at'])}, and the log has no revocation"
    for call in h.of["check"]:
        if call["reply"].get("verdict") == "block" and call["at"] < allowing.get(call["bug"], inf):
            if revoked.get(call["bug"], inf) <= h.enforcement.height(call["host"], call["sent"]):
                yield f"host {call['host']} blocked {call['bug']}, which was revoked, {h.when(call['at'])}"


def commands_agree(h):
    """What the operator's commands say of a signature that every host enforces, and that the log still lacks."""
    e = h.enforcement
    for command in h.of["command"]:
        verb, said = command["words"][0], command["said"]
        if verb in ("status", "explain", "audit") and command["bug"]:
            if any(it["bug"] == command["bug"] and it["began"] <= command["sent"] < it["ended"] for it in h.of["drowned"]):
                continue
            signatures = [s for s in e.signatures.get(command["bug"], []) if e.was_activated(s, h.longest(command["at"]))]
            expected = []
            if signatures and all(e.ordered(s) > h.longest(command["at"] + 1) for s in signatures):
                expected = {
                    # It lists only the first few, and counts the rest.
                    "status": [f"{name_of(signatures[0]).hex()[:12] * (MORE not in said)}: {UNORDERED}", "STALLED"],
                    "explain": [UNORDERED, "fault", "reporters", "signers"]
                    + ["verdict: block"] * (len(command["words"]) > 2),
                    "audit": ["not in the log yet", "The log and its evidence verify."],
                }[verb]
            if command["code"] and verb != "status" or any(words not in said for words in expected):
                yield f"cordon {verb} for {command['bug']} exited with {command['code']} {h.when(command['at'])}: {said[:300]}"
        elif verb == "revoke" and UNKNOWN in said:
            yield f"cordon revoke did not find {command['bug']}, which was in force, {h.when(command['at'])}"


CHECKS = [
    confirmed_soundly,
    lists_grow,
    confirmed_first,
    nothing_returns,
    reaches_the_log,
    candidates_synced,
    never_lifted,
    stays_revoked,
    commands_agree,
]
