"""Holds a history against every promise, and says what the run covered."""

from collections import Counter
from statistics import median

import confirmation
import deadlines
import draws
import safety
from history import History
from inputs import LARGE


def breaches(h, timed, only=None):
    checks = safety.CHECKS + confirmation.CHECKS + draws.CHECKS + deadlines.CHECKS * timed
    return {check.__name__: list(check(h)) for check in checks if only is None or check.__name__ in only}


def spread(values):
    values = list(values) or [0]
    return f"median {median(values):.2f}, worst {max(values):.2f}"


def coverage(h):
    calls = h.of["check"] + h.of["detections"]
    replies = Counter(call["reply"].get("verdict") or call["reply"].get("status") or "host down" for call in calls)
    harms = Counter(harm for _, harm in {(harm["episode"], harm["harm"]) for harm in h.of["harm"]})
    yield f"{len(h.hosts)} hosts, {h.roster.seats} seats, {max(e['at'] for e in calls) - h.began:.0f} s, {harms.total()} faults"
    yield f"faults: {dict(harms)}"
    pruned = sum(read["first"] > 1 for read in h.of["log"])
    yield f"{sum(e.kind == 'checkpoint' for e in h.entries.values())} checkpoints; {pruned} hosts ended with a pruned log"
    yield f"{sum(map(len, h.sealed_cumulative.values()))} seals on cumulative certificates verified"
    yield f"{len(h.entries)} entries, {len(h.signatures)} signatures, {len(h.revoked)} revoked, {h.chain.epoch} handovers"
    yield f"{len({e['episode'] for e in h.of['harm'] if h.handing_over(e['at'])})} faults began during a handover"
    yield f"{len(h.of['block'])} certificates verified, {sum(e['count'] for e in h.of['lies'])} lies told"
    yield f"{sum(len(e['served']) for e in h.of['kept'])} copies of {len(h.of['evidence'])} candidates verified, for {len(h.candidates)} signatures"
    yield f"liars asked for {len(h.of['evidence_request'])} candidates, and got {sum(e['answered'] for e in h.of['evidence_request'])}: each may have those that it keeps"
    yield f"{len(h.of['disk'])} disks read, {sum(d['lock'] > d['block'] for d in h.of['disk'])} of them in the middle of a commit; {len(h.of['planted'])} forged"
    yield f"{len(calls)} calls, {sum(not call['bug'] for call in calls)} legitimate: {dict(replies)}"
    yield from unordered(h)
    yield f"the audit was late by: {spread(e['late'] for e in h.of['machine'])} s"
    yield overflows(h)


def overflows(h):
    lost = {round(event["at"] - h.began): event["datagrams"] for event in h.of["overflow"]}
    worst = dict(sorted(Counter(lost).most_common(20)))
    return f"the relay fell behind and lost {sum(e['datagrams'] for e in h.of['overflow'])} datagrams; its worst seconds: {worst}"


def unordered(h):
    e, cuts = h.enforcement, [event["lost"] for event in h.of["unsynced"]]
    yield f"{e.count} certificates of confirmation verified, for {len(e.lists)} lists; hosts listed {len(e.listed)} signatures before the log had them"
    yield f"{len(deadlines.returns(h))} hosts returned while some were unordered; {len(cuts)} power cuts of a host, of which {sum(map(bool, cuts))} lost bytes"
    yield f"{len(e.services.activated) - len(h.roster.services)} builds added; retirements overtook {sum(map(e.overtaken, e.listed))} signatures; {len(h.allowed)} allowed again"
    yield f"{len(confirmation.lapses(h))} attacks were allowed by a host that had enforced their signature"
    handed_on = sum(
        e.seen[s][0].epoch < h.entries[indexes[0]].epoch for s, indexes in e.indexes.items() if e.seen.get(s)
    )
    yield f"{handed_on} signatures were confirmed by one committee, and ordered by a later one"
    commands = [command for command in h.of["command"] if command["words"][0] != "status"]
    yield f"{len(commands)} commands, of which these failed: {dict(Counter(c['words'][0] for c in commands if c['code']))}"
    for moment, count in sorted(Counter(aim["moment"] for aim in h.of["aim"]).items()):
        yield f"{moment}: {sum(aim['hit'] for aim in h.of['aim'] if aim['moment'] == moment)} of {count} tries"


def timings(h):
    outbreaks = deadlines.outbreaks(h)
    yield f"{len(outbreaks)} outbreaks with no excuse, in s: confirmed {spread(o.confirmed for o in outbreaks)}; last host {spread(o.installed for o in outbreaks)}"
    yield f"in the first host's log, in s: {spread(o.ordered for o in outbreaks if o.ordered)}"
    yield f"in the last host's log, in s: {spread(o.logged for o in outbreaks if o.logged)}"
    large = {call["bug"] for call in h.of["detections"] if call["size"] >= LARGE}
    if times := [o.confirmed for o in outbreaks if o.bug in large]:
        yield f"{len(times)} of them with large inputs: confirmed {spread(times)}"
    yield f"{len(deadlines.catch_ups(h))} catch-ups, in s: {spread(c[0] for c in deadlines.catch_ups(h))}"
    yield f"to enforce the unordered signatures on returning, in s: {spread(r[0] for r in deadlines.returns(h))}"


def check_record(events, timed):
    """What the run covered, and each check's breaches."""
    h = History(events)
    load = f"load a core: {spread(e['load'] for e in h.of['machine'])}"
    first, *covered = *coverage(h), *(timings(h) if timed else ["deadlines were not checked"])
    return [f"{first}; {load}", *covered], breaches(h, timed)
