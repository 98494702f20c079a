# Another local user could hang an agent's start through a stale note in the code cache

Ids: agent-39. Fixed.

**How it showed.** The [notes that offer copies in memory](mapped-module.md) outlast their agent. A process of the user `nobody` stood in for one that had got that agent's process id.
It held a pipe with a copy's name, or a memfd with a lease. An agent that ran as root then never finished starting. An agent that is not root cannot open another user's descriptors.

**Cause.** The agent checked only the descriptor's name, which anyone can choose, and then opened it, which can block. The contents were checked by their hash, so no code could be planted.

**Fix.** The agent first pins the file with `O_PATH`, which does not open it. It opens that same file only if it is a regular one, of its own user, with a copy's name.

**Test.** `testing/known-bugs/run agent-39`.

**Cost.** Agents of different users share no copies.
