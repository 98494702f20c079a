# Naming a thread makes a request `unchecked`

Ids: verdict-184. Fixed.

**Found by** an independent test of the rule for files that a replay lacks.

**How it shows.** A server starts a thread for each client, and names it with `pthread_setname_np`. Every harmless request is `unchecked`.

**Cause.** A regression from [the full machine](../decisions/full-machine.md). The C library writes the name to `/proc/self/task/N/comm`. Any miss in `/proc` counts as a need for contents, even an opening to write.

**Fix.** That path counts as one that the request only asks about.

**Test.** The case `named_thread_is_unchecked.py`.
