# Substitutes gave one datacenter over f seats

Ids: core-3. Partly fixed.

An independent test of the core found it.

**How it showed.** One of four datacenters was down for `replace_after`, and returned. The 31 seats were then 11, 10, 10 and 0, the status said healthy, and the loss of the first stopped the fleet.

**Cause.** Three datacenters cannot share 3f+1 seats with at most f each, and nothing gave the fourth its seats back before the term ended.

**Fix.** Such a committee calls the hosts of the term's second draw each second. Once those that answer would crowd no datacenter, it votes to replace the crowded one's members, which uses up the substitutes and brings that draw. No rule of the log changes. It costs the term [up to f+1 of its replacements](balancing-spends-substitutes.md). `cordon status` says `CROWDED`, and `--wait` waits while the members are mending it.

**What is left.** A term has one second draw. If that is used, as by an earlier outage, the committee stays crowded until the term ends or an operator runs `cordon rotate`, which the status advises. Three other designs were worked out, and not built.

| Design | Why not |
|---|---|
| An early scheduled draw | An attacker who can silence hosts would get a draw in each `replace_after`, which is 60 times the chances of capture |
| Skip substitutes from a datacenter with f seats | It is a new rule of the log, and with four seats the dead member would stay, so that no further failure is survived |
| Nominees of a full datacenter decline | That uses up the substitutes and the draw, after which every dead member stays |

A repeat of the last draw with the same seed, as for a member that is leaving, gives an attacker nothing and would close the gap. It needs a new kind of entry, and an operator's command to begin it.

**Tests.** The simulator's `a_datacenter_that_returns_gets_its_seats_back`, and the expected failure `a_second_datacenter_that_returns_gets_its_seats_back`.
