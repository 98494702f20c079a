# A command gave up on a module when the hosts were silent for a moment

Ids: agent-21. Fixed.

**How it showed.** Once, while the machine stalled for 0.6 s, the audit's `cordon explain` failed with "no host that answers has the module".

**Cause.** A command went through the hosts only once, and left out those that did not answer its first two questions.

**Fix.** It tries again for 10 s, as it does for evidence. The dashboard and `cordon events` try once at each poll, as before.

**Test.** `testing/known-bugs/cases/operators/command_gives_up_on_module.py`.

**Cost.** A command takes 10 s longer for each module that is gone from every host. An upgrade pays that again at each of its attempts.
