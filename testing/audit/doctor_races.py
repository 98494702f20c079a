"""Breaches of the promises about confirmation, upgrades and draws, for the record of a run with `--races`."""

import certificates
from certificates import Certificate
from codec import H
from doctor import breaks
from plan import TERM

UNKNOWN = bytes(17)


def certify(p, signatures, seats=None, after=0, **changes):
    """A certificate of the first committee, sealed with the real keys of these seats."""
    seats, members = seats or range(2 * p.h.f + 1), list(p.h.chain.committees[0])
    c = Certificate(0, 1 << 30, 0, signatures, 2 ** len(seats) - 1, [])._replace(**changes)
    message = H("cordon statement", p.h.roster.fleet, certificates.statement(c))
    seals = [p.plan.secret("term-0", members[seat]).as_term().sign(message).signature for seat in seats]
    p.add("certificate", after, certificate=certificates.encoded(c._replace(seals=seals)).hex())


def lists(p, signature, host=0, after=0):
    p.add("confirmed", after, host=host, sent=p.later + after, height=0, added=[signature.hex()], gone=[])


def signature(p):
    return p.h.entries[p.index].raw[1:]


def before_its_entry(p):
    """Leaves every host just started and ready, with the log as it was before a signature that was confirmed first."""
    p.index = min(
        i
        for i in p.h.candidates
        if p.h.entries[i].raw[1:] in p.h.enforcement.listed.keys() & p.h.enforcement.seen and p.h.entries[i].fields[0] == 0
    )
    p.bug, height = min(p.h.bugs[p.index]), p.h.enforcement.seen[signature(p)][-1].entries
    p.drop(lambda event: event["what"] in ("status", "confirmed", "harm", "disk", "commanding"))
    for host in p.h.hosts:
        p.add("start", -9, host=host)
        p.status(host, -8, height=height)
    return p.h.chain.committees[p.h.enforcement.seen[signature(p)][-1].epoch]


def restarts_and_allows(p):
    p.add("start", -3)
    p.status(0, -2, height=p.h.enforcement.seen[signature(p)][-1].entries)
    p.call("check", p.bug, 200, verdict="allow")


@breaks("confirmed_soundly")
def a_confirmation_by_2f(p):
    certify(p, [UNKNOWN], range(2 * p.h.f))


@breaks("confirmed_soundly")
def one_member_confirming_for_all(p):
    certify(p, [UNKNOWN], [0] * (2 * p.h.f + 1))


@breaks("confirmed_soundly")
def a_confirmation_by_a_retired_committee(p):
    certify(p, [UNKNOWN], height=p.h.chain.height)


@breaks("confirmed_soundly")
def a_voucher_for_another_bug(p):
    true = bytes.fromhex(p.h.of["voucher"][0]["voucher"])
    p.add("voucher", voucher=(true[:5] + bytes([true[5] ^ 1]) + true[6:]).hex())


@breaks("lists_grow")
def a_list_that_shrinks(p):
    certify(p, [UNKNOWN], number=1 << 29)
    certify(p, [UNKNOWN[:-1] + b"\1"])


@breaks("confirmed_first")
def enforced_with_no_certificate(p):
    lists(p, UNKNOWN)


@breaks("confirmed_first")
def enforced_before_its_certificate(p):
    lists(p, UNKNOWN, host=min(set(p.h.hosts) - p.h.chain.committees[0].keys()))
    certify(p, [UNKNOWN], after=0.01)


@breaks("confirmed_first")
def a_block_with_no_signature(p):
    p.call("check", "fresh/8000", 200, verdict="block")


@breaks("nothing_returns")
def an_old_certificate_listed_again(p):
    certify(p, [signature(p)], after=-1)
    lists(p, signature(p))


@breaks("nothing_returns")
def a_block_by_an_old_certificate(p):
    certify(p, [signature(p)], after=-1)
    p.call("check", p.bug, 200, verdict="block")


@breaks("reaches_the_log")
def a_confirmation_that_is_never_ordered(p):
    certify(p, [UNKNOWN])


@breaks("candidates_synced")
def a_seal_with_no_candidate_on_the_disk(p):
    p.drop(lambda event: event["what"] == "harm")
    certify(p, [UNKNOWN], after=-1)
    p.add("disk", host=next(iter(p.h.chain.committees[0])), block=p.h.chain.height, lock=0, candidates=[], confirmed=[])


@breaks("never_lifted")
def allowed_after_being_listed(p):
    before_its_entry(p)
    lists(p, signature(p), after=-1)
    p.call("check", p.bug, 200, verdict="allow")


@breaks("never_lifted")
def allowed_after_being_blocked(p):
    before_its_entry(p)
    p.call("check", p.bug, 200, -1, verdict="block")
    p.call("check", p.bug, 200, verdict="allow")


@breaks("never_lifted")
def a_restart_that_forgets_what_a_quorum_had(p):
    for member in before_its_entry(p):
        lists(p, signature(p), member, -7)
    restarts_and_allows(p)


@breaks("never_lifted")
def a_restart_that_ignores_its_disk(p):
    before_its_entry(p)
    lists(p, signature(p), after=-7)
    p.add("harm", -6, episode=-1, harm="kill", who="ordinary", disk="kept", hosts=[0], beyond=False)
    p.add("disk", -5, block=0, lock=0, candidates=[], confirmed=[signature(p).hex()])
    p.add("heal", -3, episode=-1)
    restarts_and_allows(p)


@breaks("never_lifted")
def lifted_by_an_upgrade_that_overtook_it(p):
    allowed_after_being_listed(p)
    p.add("commanding", -2, words=["upgrade"], bug=None)
    p.then = lambda h: h.chain.services.retired.update({0: 0})


@breaks("never_lifted")
def dropped_from_the_list_before_its_entry(p):
    p.add("confirmed", height=p.index - 1, added=[], gone=[signature(p).hex()])


@breaks("stays_revoked")
def a_revocation_by_name_that_is_lost(p):
    p.add("command", words=["revoke", "0123456789ab"], bug=p.bug, code=0)


@breaks("stays_revoked")
def a_revoked_bug_blocked_on_a_new_build(p):
    p.add("command", -1, words=["revoke", "0123456789ab"], bug=p.bug, code=0)
    p.call("check", p.bug, 200, verdict="block", entry=len(p.h.entries))
    p.then = lambda h: h.revoked.update({p.index: p.index + 1})


def says(p, words, said):
    before_its_entry(p)
    p.add("command", words=words, bug=p.bug, code=0, said=said)


@breaks("commands_agree")
def a_status_that_hides_the_signature(p):
    says(p, ["status"], "STALLED")


@breaks("commands_agree")
def an_explanation_that_allows(p):
    says(p, ["explain", "fresh", "request"], "verdict: allow")


@breaks("commands_agree")
def an_audit_that_overlooks_the_signature(p):
    says(p, ["audit"], "The log and its evidence verify.")


@breaks("commands_agree")
def a_revocation_that_cannot_find_the_signature(p):
    says(p, ["revoke", "0123456789ab"], "is neither an entry's index nor a bug that `cordon status` shows")


@breaks("seats_bounded")
def nominees_from_no_draw(p):
    p.status(nominees=[p.plan.liars[0]])


@breaks("draws_paced")
def a_draw_before_its_time(p):
    def change(h):
        index, _, candidates = h.chain.drawn[-1]
        h.chain.drawn += [(index, "draw", candidates)] * int(1 + (p.later - h.began) / TERM)

    p.then = change


@breaks("enforced_in_5s")
def a_slow_return_to_a_confirmed_signature(p):
    before_its_entry(p)
    lists(p, signature(p), 1, -7)
    p.add("harm", -6, episode=-1, harm="cut", who="ordinary", disk="kept", hosts=[0], beyond=False)
    p.add("heal", episode=-1)
    lists(p, signature(p), after=5.01)


@breaks("no_lapse")
def a_gap_just_after_a_restart(p):
    before_its_entry(p)
    lists(p, signature(p), after=-7)
    restarts_and_allows(p)
