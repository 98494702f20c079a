"""The rows about what the API and the operators' commands answer."""

from math import inf

from promises.clients import NEVER_REPORTED, OBSERVED
from promises.judge.facts import CATCH_UP, Seen, may_pass, verdict

DOCUMENTED = {
    "check": {200, 503},
    "detections": {200, 202, 422, 429},
    "status": {200},
    "log": {200, 410, 503},
    "confirmed": {200},
}


def documented(h):
    for what, codes in DOCUMENTED.items():
        for call in h.of[what]:
            host, sent, at, code = call["host"], call["sent"], call["at"], call["code"]
            if code is None and any(f["began"] < at + 0.1 and sent - 2 < f["at"] for f in h.faults[host]):
                continue
            known = code in codes and (code not in (429, 503) or call["retry"])
            # A host with an empty disk has not heard of a service that was enrolled after the fleet was founded.
            known = known or code == 404 and h.harmed(host, sent, at, "well")
            # Only a stall of the recorder that ended with the reply can have kept the reply waiting.
            in_time = at - sent < 10 or h.harmed(host, sent, at)
            in_time = in_time or at - call.get("written", sent) - sum(h.stalled("recorder", at - 0.1, at)) < 10
            for row in ["D23"] + ["B10"] * (what == "detections"):
                yield Seen(row, known and in_time, at, call)
            yield Seen("D24", not call.get("leak"), at, call)


def legitimate(h):
    for check in h.checks[None]:
        yield Seen("B4", verdict(check) != "block", check["at"], check)
        if not h.harmed(check["host"], check["sent"] - CATCH_UP, check["at"], "well"):
            row = "B4" if h.quorum(check["sent"] - 10, check["at"]) else "D31"
            # A host that cannot hear f+1 members must not vouch for any request.
            unheard = not h.quorum(check["sent"] - 10, check["at"], spare=2)
            excused = unheard and check["reply"].get("reason") == "isolated"
            yield Seen(row, excused or check["reply"] == {"verdict": "allow"}, check["at"], check)


def detections(h):
    for call in h.of["detections"]:
        if not call["bug"]:
            yield Seen("D15", call["code"] != 200, call["at"], call)
            yield Seen(
                "D8", call["code"] != 202 or h.harmed(call["host"], call["sent"], call["at"], "well"), call["at"], call
            )
        elif call["code"] == 200:
            yield Seen("D15", call["bug"] in h.in_log, call["at"], call)
        elif call["code"] == 422:
            revoked = any(command["sent"] < call["at"] for command in h.revokes[call["bug"]])
            yield Seen("D15", revoked and call["reply"]["status"] == "revoked", call["at"], call)


def holding(h):
    for check in (check for check in h.of["check"] if check["bug"] and check["bug"] != OBSERVED):
        reply, at = check["reply"], check["at"]
        if not check["report"]:
            secret = int(check["bug"].split("/")[1]) in NEVER_REPORTED
            yield Seen("D5", "held" not in reply and not (secret and verdict(check) == "block"), at, check)
            if (
                check["size"] > 65536
                and check["code"] == 200
                and not h.harmed(check["host"], check["sent"] - CATCH_UP, at)
            ):
                yield Seen("D6", "unchecked" not in reply or not h.enforced[check["bug"]], at, check)
        elif (
            check["code"] == 200 and not h.revokes[check["bug"]] and not h.harmed(check["host"], at - CATCH_UP - 1, at)
        ):
            took = at - check["written"] - sum(h.stalled("recorder", check["sent"], at))
            yield Seen("D4", reply != {"verdict": "allow"}, at, check)
            yield Seen("D4", took < 1.2, check["sent"], check, took - 1.2)


def observing(h):
    for check in (check for check in h.checks[OBSERVED] if check["code"] == 200):
        given = [command for command in h.commands["observe"] if command["sent"] < check["at"]]
        last, sent = given[-1] if given else {"at": h.began + 1, "code": 0, "on": False}, check["sent"]
        since = min(last["at"], sent - CATCH_UP) if sent < last["at"] + 7 else sent - CATCH_UP
        if last["code"] == 0 and sent > last["at"] + 2 and not h.harmed(check["host"], since, check["at"]):
            answer = verdict(check), "would_block" in check["reply"]
            yield Seen("D54", answer == (("allow", True) if last["on"] else ("block", False)), check["at"], check)


def follows_failed_revocation(h, command):
    """The operator goes on to allow a bug even if revoking it has failed. That may rightly be refused."""
    if command["kind"] != "allow" or "not a revoked signature" not in command["said"]:
        return False
    earlier = [it for it in h.commands["revoke"] if it["bug"] == command["bug"] and it["at"] <= command["sent"]]
    # A command that fails may still take effect. The log then has a revocation that no command reported.
    reported = {it["out"].get("index") for it in h.commands["revoke"]}
    revocations = [(index, it["logged_at_us"] / 1e6) for index, it in h.log.items() if it["kind"] == "revoke"]
    is_all_reported = all(index in reported for index, at in revocations if at <= command["at"])
    return bool(earlier) and earlier[-1]["code"] != 0 and is_all_reported


def commands(h):
    rows = {"audit": "D37", "join": "D65", "upgrade": "D57", "leave": "D66", "wait": "D37"}
    for command in (command for given in h.commands.values() for command in given):
        kind, out, sent, at = command["kind"], command["out"], command["sent"], command["at"]
        if "index" in out and "hash" in out:
            entry = h.log.get(out["index"], {})
            yield Seen("D50", entry.get("hash") == out["hash"] and entry.get("operators"), at, command)
        if command.get("spent"):
            yield Seen("D64", command["code"] != 0, at, command)
        elif follows_failed_revocation(h, command):
            continue
        # A removal may rightly be refused while other hosts are away.
        elif h.quorum(sent - 1, at) and not (kind == "leave" and h.during(sent - CATCH_UP, at)):
            yield Seen(rows.get(kind, "D50"), command["code"] == 0 and out.get("ok", True), at, command)
    for command in h.commands["rotate"]:
        if command["code"] == 0 and h.quorum(command["sent"], command["at"] + 8):
            followed = any(command["sent"] < at < command["at"] + 30 for at in h.seated.values())
            for row in "D59", "B15":
                yield Seen(row, followed, command["at"], command)


def status(h):
    for command in (command for command in h.commands["status"] if command["code"] == 0):
        faults = (f for f in h.of["fault"] if f["in_force"] < command["sent"] and command["at"] < f["ending"])
        down = {host for f in faults if f["harm"] in ("kill", "term", "pause", "cut") for host in f["hosts"]}
        down, out = {host for host in down if h.left[host] == inf}, command["out"]
        true = (
            down <= set(out["behind"])
            and not (down and out["healthy"])
            and (out["healthy"] or not command.get("final"))
        )
        yield Seen("D60", true, command["at"], (command, f"hosts {down} were down"))


def removals(h):
    for command in (command for command in h.commands["leave"] if command["code"] == 0):
        host, done = command["host"], command["at"]
        later = [status for statuses in h.statuses.values() for status in statuses if status["sent"] > done + 2]
        for status in later:
            if status["host"] == host and status["sent"] > done + 6 and not h.during(status["sent"] - 6, status["at"]):
                yield Seen("D66", not status["reply"]["ready"], status["at"], status)
            # A healthy host has had its 2 s to learn of the handover that came before the command returned.
            if status["sent"] < done + 4 and not h.harmed(status["host"], command["sent"] - CATCH_UP, status["at"]):
                yield Seen("D66", host not in status["reply"]["committee"], status["at"], status)
        if later:
            newest = max(later, key=lambda status: status["reply"]["epoch"])
            yield Seen("D66", host not in newest["reply"]["committee"], newest["at"], newest)
        if not any(fault["began"] < done + 2 and command["sent"] < fault["at"] for fault in h.faults[host]):
            for check in (check for check in h.of["check"] if check["host"] == host and check["sent"] > done + 2):
                yield Seen("D66", not may_pass(check), check["at"], check)


CHECKS = [documented, legitimate, detections, holding, observing, commands, status, removals]
