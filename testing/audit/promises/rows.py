"""The result for each row of docs/promises.md, from the verdicts of all the parts of a run."""

import json
from collections import defaultdict

import verdict

from promises.judge import DOUBTFUL
from promises.page import promised

# The parts in this package name their checks after rows. These are the rows that the audit's other checks bear on.
ROWS_OF = {
    "certified": "B1 B11 D49",
    "confirmed_soundly": "B1 B11",
    "confirmed_first": "B1",
    "forged_run_refused": "B1",
    "members_verify_first": "B2 B11",
    "covered_verified": "B2",
    "verified": "B2 B3",
    "no_false_block": "B4",
    "one_log": "B5 B11 D21",
    "durable": "B6 D26 D29",
    "synced_first": "B6",
    "explicit_busy": "B10 D23",
    "queue_is_bounded": "B10 D25",
    "variants_blocked": "D2",
    "never_lifted": "D3",
    "new_fault_is_held": "D4",
    "new_fault_is_not_allowed": "D4",
    "looking_reports_nothing": "D5",
    "progress": "D14",
    "reaches_the_log": "D16",
    "candidates_synced": "D16",
    "nothing_returns": "D19",
    "agent_survives_its_users": "D25",
    "forgery_refused": "D36",
    "newer_refused": "D36",
    "data_is_not_trusted": "D36",
    "evidence_kept": "D37",
    "own_audit_passes": "D37",
    "pruned_safely": "D38",
    "state_is_transferred": "D38",
    "stops_cleanly": "D39",
    "dead_member_is_replaced": "D40",
    "seats_bounded": "D41",
    "draws_paced": "D41",
    "stall_is_reported": "D42",
    "keys_erased": "D43",
    "forgeries_dropped": "D44",
    "accepted_once": "D44",
    "nothing_amplified": "D44",
    "evidence_private": "D46",
    "port_cannot_be_shared": "D47",
    "commands_need_seals": "D49",
    "returned_is_saved": "D50",
    "revocation": "D51",
    "revoked_is_lifted": "D51",
    "stays_revoked": "D52",
    "commands_agree": "D61",
    "only_live_tokens_admit": "D64",
    "token_admits_its_uses": "D64",
    "join_can_be_repeated": "D65",
    "names_are_unique": "D65",
    "removed_is_shut_out": "D66",
    "old_key_is_shut_out": "D68",
    "legitimate_is_served": "B4",
    "secrets_are_private": "D78",
    "metrics_port_is_narrow": "D79",
}


def table(folders, commit):
    """Prints a line for each row, and returns whether every part finished and no row was broken or doubtful."""
    rows, found, other = list(dict.fromkeys(promised())), defaultdict(dict), []
    for folder in folders:
        saved = verdict.load(folder)
        print(f"{folder.name:12} {saved['covered'][0]}")
        for check, words in saved["breaches"].items():
            name, doubt = check.removesuffix(DOUBTFUL), DOUBTFUL * check.endswith(DOUBTFUL)
            named = [name] if name in rows else ROWS_OF.get(name, "").split()
            for row in named:
                found[row + doubt].setdefault(folder.name, []).extend(words)
            other += [f"{check}, in {folder.name}: {breach}" for breach in verdict.shortened(words) if not named]
    results = {row: result(found[row], found[row + DOUBTFUL]) for row in rows}
    for row in rows:
        for part, words in [*found[row].items(), *found[row + DOUBTFUL].items()]:
            print(*(f"\n{row}, in {part}: {breach[:600]}" for breach in words[:2]), sep="", end="")
    print("\n", *other, "", *(f"{row:4} {words}" for row, words in results.items()), sep="\n")
    run = {"commit": commit, "rows": results}
    (folders[0].parent / "rows.json").write_text(json.dumps(run, indent=1))
    counts = {
        word: sum(words.startswith(word) for words in results.values())
        for word in ("held", "BROKEN", "doubtful", "not checked")
    }
    print("\npromises:", *(f"{count} {word}," for word, count in counts.items()), f"and {len(other)} other failures")
    return not (counts["BROKEN"] or counts["doubtful"] or other)


def result(breaches, doubts):
    for word, parts in ("BROKEN", breaches), ("doubtful", doubts):
        if any(parts.values()):
            return f"{word} in " + ", ".join(f"{part} ({len(words)})" for part, words in parts.items() if words)
    return "held in " + ", ".join(breaches) if breaches else "not checked"
