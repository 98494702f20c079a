"""Shows that the judge can fail: each of these plants one breach in a true record, and the judge must find it."""

from math import inf

from promises.clients import OBSERVED
from promises.judge import answers, hosts, judge, log, servers, signatures
from promises.judge.facts import Facts, verdict

ALLOW, BLOCK = {"reply": {"verdict": "allow"}, "code": 200}, {"reply": {"verdict": "block"}, "code": 200}
ALL = *servers.KILLS, "pause"


def in_the_log(h):
    """Each plant is the rows that it breaks, the check that must notice, some events, and the fields that they get."""
    page = next(
        page
        for page in reversed(h.of["log"])
        if page["sent"] > h.calm and page["first"] == 1 and h.left[page["host"]] > h.calm
    )
    entries = page["reply"]["entries"]
    target = next(entry for entry in entries if entry["kind"] == "signature" and entry["service"] == "patched")

    def changed(**fields):
        return {"reply": {"entries": [entry | fields if entry is target else entry for entry in entries]}}

    yield "B1", log.certificates, [page], changed(signers=target["signers"][: 2 * h.f])
    yield "B1 D20", log.certificates, [page], changed(signers=[*target["signers"], 10**6])
    yield "B1 D20", log.certificates, [page], changed(signers_epoch=target["epoch"] - 2)
    yield "B2", log.certificates, [page], changed(bug=h.names["patched/7"])
    yield "B3", log.certificates, [page], changed(reporters=target["signers"])
    later = (entry for entry in entries if entry["kind"] == "signature" and entry["epoch"] > min(h.seats))
    for entry in [entry for entry in later if h.released(h.bug(entry)) > h.seated.get(entry["epoch"], inf)][:1]:
        yield "B3", log.certificates, [page], {"reply": {"entries": [entry | {"reporters": h.seats[entry["epoch"]]}]}}
    yield "B5", log.one_log, [page], changed(hash="0")
    yield "B5", log.one_log, [page], changed(epoch=target["epoch"] + 1)
    yield "B5 D21", log.one_log, [page], {"reply": {"entries": entries[1:]}}
    yield "B6", log.nothing_is_lost, [page], {"reply": {"entries": []}}
    yield "D18", log.entries_are_true, [page], changed(index=10**6)
    yield "D22", log.entries_are_true, h.of["unordered"], {"listed": [], "again": BLOCK["reply"]}
    yield (
        "D14 B10",
        log.nothing_is_lost,
        [call for call in h.of["detections"] if call["code"] == 202],
        {"bug": "patched/7"},
    )
    yield "D16", log.nothing_is_lost, h.checks["patched/7"], BLOCK


def in_the_verdicts(h):
    last = [check for check in h.of["check"] if check["sent"] > h.calm]
    outbreaks = [call for call in h.of["detections"] if call["why"] == "outbreak" and call["code"]]
    yield "B4", answers.legitimate, h.checks[None][:1], BLOCK
    yield (
        "D2 D3 D26 D56",
        signatures.stays_blocked,
        [check for check in h.of["check"] if "entry" in check["reply"]][::2],
        ALLOW,
    )
    yield "D4", answers.holding, [check for check in h.of["check"] if "held" in check["reply"]], ALLOW
    yield "D5", answers.holding, h.checks["patched/7"], BLOCK
    yield "D19 D51 D52", signatures.revocations, [check for check in last if verdict(check) == "allow"], BLOCK
    yield "D54", answers.observing, h.checks[OBSERVED], ALLOW
    yield "B7 B8 B13 B15 D1 D17", signatures.deadlines, outbreaks, lambda call: {"written": call["written"] - 2.1}
    yield "B10 D23", answers.documented, outbreaks[:1], {"code": 429, "retry": None}
    yield "D15", answers.detections, outbreaks[:1], {"code": 422, "reply": {"status": "not_an_exploit"}}


def elsewhere(h):
    behind = [status for status in h.of["status"] if status["code"] == 200]
    yield "B9 D28 D29 D32", hosts.catching_up, behind[::2], lambda status: {"reply": status["reply"] | {"height": 0}}
    yield "D30", hosts.cut_off, behind, lambda status: {"reply": status["reply"] | {"ready": True}}
    yield "D39", hosts.processes, h.of["stopped"], {"code": None}
    yield "D78 D81", hosts.processes, h.of["output"], {"leak": True, "not_json": ["a line"]}
    yield "D50", answers.commands, h.commands["revoke"], lambda command: {"out": command["out"] | {"hash": "0"}}
    yield "D37 D57", answers.commands, h.commands["audit"] + h.commands["upgrade"], {"code": 1}
    yield "D64", answers.commands, h.commands["join"], {"code": 0}
    yield "D60", answers.status, h.commands["status"], lambda command: {"out": command["out"] | {"healthy": False}}


def in_the_servers(h):
    """Each changes few events, so that a check which looks at only some of the record does not pass."""
    calls = [call for call in h.of["asked"] if not servers.is_cut_short(h, call)]
    first = {}
    for call in filter(servers.is_stopped, calls):
        first.setdefault((call["host"], call["bug"]), call["at"])
    attacks = [call for call in calls if call["bug"] and call["why"] != "late" and not h.revokes[call["bug"]]]
    again = [call for call in attacks if first.get((call["host"], call["bug"]), h.calm) < call["sent"]]
    served = [call for call in calls if not call["bug"] and call["reply"]]
    passed, dropped = {"reply": [0, 0, 0], "error": None}, {"reply": None, "error": "ConnectionResetError"}

    def under_harm(calls):
        return [call for call in calls if h.harmed(call["host"], call["sent"], call["at"]) and call.get("why") != "first"]

    def counted(left, right):
        return lambda call: {"reply": [call["reply"][0], call["reply"][1] + left, call["reply"][2] + right]}

    # A detector's stop does not show that it is armed, so a pass just after its deadline may count only as late.
    plain = {server["host"] for server in h.of["server"] if server["detect"] == "never"}
    armed = [call for call in again if call["host"] in plain and call["why"] != "first"]
    healthy = [call for call in armed if not h.harmed(call["host"], call["sent"], call["at"], "well")]
    yield "S1", servers.attacks_are_stopped, healthy[-1:], passed
    yield "S1", servers.attacks_are_stopped, [call for call in attacks if call["bug"] == again[0]["bug"]], passed
    fresh = [call for call in again if call["why"] == "first"]
    yield "S2", servers.attacks_are_stopped, [call for call in fresh if call["host"] in plain][-1:], passed
    # On a server that may be a detector, only its host's own word shows what it owes.
    owed = [call for call in fresh if call["host"] not in plain and servers.was_saved(h, call)]
    yield "S2" * bool(owed), servers.attacks_are_stopped, owed[-1:], passed
    yield "S3", servers.legitimate_is_served, served[-1:], dropped
    repeated = [call for call in served if call["reply"][1] > 1][-3:]
    for change in counted(1, 0), counted(-1, -1), counted(10**6, 10**6):
        yield "S4", servers.nobody_is_harmed, repeated, change
    yield "S4", servers.nobody_is_harmed, h.of["worker_ended"], {"code": 86}
    lifted = [call for call in calls if call["bug"] and h.revokes[call["bug"]] and call["reply"]]
    # A block just after the deadline may count only as late.
    overdue = [call for call in lifted if not h.is_timed or h.revokes[call["bug"]][0]["at"] + 10 < call["sent"]]
    yield "S5", servers.revocations_lift, overdue[-20:], dropped
    # A signature for a bug's second place excuses no block from before it existed.
    variants, at_us = [call for call in lifted if call["fault"] != call["bug"]], h.calm * 1e6
    entry = {"kind": "signature", "service": "tally", "enforced_at_us": at_us, "logged_at_us": at_us}
    entries = [entry | {"index": 10**6 + n, "bug": h.names[call["fault"]]} for n, call in enumerate(variants)]
    changes = {"asked": dropped, "log": {"reply": {"entries": entries}}}
    yield "S5", servers.revocations_lift, variants + h.of["log"][-1:], lambda event: changes[event["what"]]
    yield "S6", servers.attacks_are_stopped, under_harm(armed)[-3:] or under_harm(again)[-3:], passed
    # S6 says nothing of a server that the run has itself paused.
    awake = [call for call in under_harm(served) if not servers.met(h, call["host"], call["sent"], call["at"], ["pause"])]
    yield "S6", servers.legitimate_is_served, awake[-3:], {"reply": None, "error": "TimeoutError"}
    yield "S7", servers.detection, list(servers.outbreaks(h))[:3], {"bug": "tally/unheard-of"}
    if h.is_timed:
        slow = [call for call in under_harm(served) if not servers.met(h, call["host"], call["at"] - 9, call["at"], ALL)]
        yield "S6", servers.legitimate_is_served, slow[-3:], lambda call: {"sent": call["sent"] - 8}
        yield "S6", servers.starts_are_prompt, under_harm(h.of["server"]), lambda start: {"sent": start["sent"] - 12}
        yield "S7", servers.a_detector_runs, h.of["status"], lambda status: {"reply": status["reply"] | {"servers": []}}


def missed(events, kinds=(in_the_log, in_the_verdicts, elsewhere)):
    """Says which plants the judge did not find. A row that the true record never tried cannot be planted in it."""
    h, failures, count = Facts(events), [], 0
    for rows, check, targets, change in [plant for kind in kinds for plant in kind(h)]:
        ids, (before, tried) = set(map(id, targets)), judge(events, [check])
        doctored = [
            event | (change(event) if callable(change) else change) if id(event) in ids else event for event in events
        ]
        after, _ = judge(doctored, [check])
        for row in (row for row in rows.split() if tried[row]):
            count += 1
            if not set(after.get(row, [])) - set(before[row]):
                failures.append(f"the judge missed a planted breach of {row}")
    print(f"the judge found {count - len(failures)} of {count} planted breaches")
    return failures
