# A revoked signature comes back during a second enrolment

Ids: record-138. Fixed.

An independent test of the core found it.

**How it shows.** A service with a revoked signature is retired, and enrolled again. If a detector meets the request before the revocation has been carried over, it is signed, and servers drop it. With one operator that lasts under a second. With two it lasts until they have approved the further drafts. The manual says that enrolling again brings revocations back, and warns of this gap only for an import.

**Cause.** `Enrol` and each `Bar` are separate commands, and the service enforces from the first. [An earlier fix](traffic-overrules-revocation.md) revokes such a signature afterwards, but nothing holds new signatures back until the bars are in.

**Options.** The log takes no bar or hold for a service that is not enrolled, and a draft is valid only after the command before it. So no order of the commands of 0.2.0 closes the gap. These were rejected by reading the code.

| Option | Against it |
|---|---|
| Hosts refuse reports for a name that a retired build has revoked | They forget a retired service's bars, and that one was allowed, so a bug could stay unsigned for good. It misses renamed bugs |
| Enrol a build that runs nothing, give the bars, and then add the real build | Two more approvals, with no protection until the last. The only such module passes for one of 0.1.0 |
| Enrol, and only observe the revoked names until they are barred | An observation does not cover a bug's variants, as a revocation does |

**Fix.** A new kind of entry, `reenrol`, enrols the service with its revocations. It has the observations too, which had the same gap. Each `bar` still follows, so that `allow` has an entry to name. A service with nothing lifted gets a plain `enrol`.

**Cost.** A host or a command of 0.2.0 cannot follow a log with that entry. So a fleet that 0.2.0 founded [keeps the gap until it allows redraws](release-cannot-follow-the-log.md). One entry holds 1,900 revocations, and 60,800 bytes in all. Anything beyond that follows in later commands, as before.

**Test.** [`revoked_during_a_second_enrolment.py`](../../testing/known-bugs/cases/upgrades/revoked_during_a_second_enrolment.py), and `observed_during_a_second_enrolment.py` beside it.
