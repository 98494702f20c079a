# Giving a datacenter its seats back uses up a term's substitutes

Ids: core-31. Fixed.

An independent attack on the fix of [core-3](crowded-datacenter.md) found it. That fix caused it.

**How it showed.** A fleet had four seats in four datacenters, and one member at a time was down for over `replace_after`. The term replaced three, where 0.2.0 replaces four or five. The next dead member kept its seat.

**Cause.** With four seats, one substitute from another datacenter crowds that datacenter. The members mend this by the term's second draw, which the log grants only once the substitutes are used up.

**Why that fix stayed.** Without it, one replacement can leave a fleet that stops confirming if one datacenter is lost. With it, a fleet goes on confirming after its fourth failed member of a term, and stops only if a fifth fails while that one is down. `cordon rotate` mends either state. These designs were worked out, and not built.

| Design | Why not |
|---|---|
| Balance only after a whole datacenter was silent | One host's failure crowds a committee of four just as much, and it would stay so |
| Replace only one member of the crowded datacenter | Substitutes come in a fixed order, and with four seats only two datacenters have one |
| A third draw | It is one more chance of capture |

**Fix.** Balancing is now [a redraw](crowded-datacenter.md), which spends nothing. Members also vote for one when a failed member has no substitute, and either of the term's lists has enough running hosts. A fleet from before 0.3.0 needs `cordon rotate --allow-redraws`.

**Test.** The simulator's `balancing_leaves_a_term_its_replacements`, with members that return and members that stay dead.
