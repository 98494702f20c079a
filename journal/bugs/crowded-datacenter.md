# Substitutes gave one datacenter over f seats

Ids: core-3. Fixed.

An independent test of the core found it.

**How it showed.** One of four datacenters was down for `replace_after`, and returned. The 31 seats were then 11, 10, 10 and 0, the status said healthy, and the loss of the first stopped the fleet.

**Cause.** Three datacenters cannot share 3f+1 seats with at most f each, and nothing gave the fourth its seats back before the term ended.

**First fix.** Such a committee calls the hosts of the term's second draw each second. Once those that answer would crowd no datacenter, it votes to replace the crowded one's members, which uses up the substitutes and brings that draw. No rule of the log changes. It costs the term [up to f+1 of its replacements](balancing-spends-substitutes.md). `cordon status` says `CROWDED`, and `--wait` waits while the members are mending it.

**What that left.** A term has one second draw. If an earlier outage had used that, the committee stayed crowded until the term ended or an operator ran `cordon rotate`. Three other designs were worked out, and not built.

| Design | Why not |
|---|---|
| An early scheduled draw | An attacker who can silence hosts would get a draw in each `replace_after`, which is 60 times the chances of capture |
| Skip substitutes from a datacenter with f seats | It is a new rule of the log, and with four seats the dead member would stay, so that no further failure is survived |
| Nominees of a full datacenter decline | That uses up the substitutes and the draw, after which every dead member stays |

**Second fix.** The new entry `Redraw` nominates either of the term's two lists afresh, with all its substitutes. The bound on capture already counts both lists, and the term's age runs on. Members vote for it once the hosts of that list which answer would crowd no datacenter.
A repeat of only the last list was rejected by reasoning: it cannot mend a host that stays dead, and it leaves [core-31](balancing-spends-substitutes.md) open.

0.2.0 cannot read the entry. So an older fleet has it only after the command `cordon rotate --allow-redraws`. A new fleet has it from its roster, whose format 0.2.0 refuses at its start. A mark that older agents overlook would have let them run until the first outage, and stall then.

**Cost.** New fleets need 0.3.0 on every host. A redraw is a whole handover, and may seat a liar again that had been replaced. The wait before one starts at a third of `replace_after`, and doubles four times in a term. An older fleet keeps the first fix until the command.

**Tests.** In the simulator's `fitness.rs`, `a_datacenter_that_returns_gets_its_seats_back` and the tests after it, of which one shows the old failure in a fleet without the command. The seeds from `FIRST_REDRAW_SEED`, and the case `network/two_outages_in_a_term.py`.
