# A signed attack passes if its own request loads the library that has the bug

Ids: cc-510. Fixed.

**Found by** a tester. 0.3.0 has it too.

**How it showed.** A server forked for each client, and loaded a plug-in when a request first needed it. The plug-in's overrun was signed, and the server counted as armed. Every attack that came first on its connection was carried out and answered. One that followed a harmless request was stopped.

**Cause.** We first guessed that the plug-in's plain code ran. In fact its fault was stopped, and its block enlarged. But the process had been dormant when it read the request, so it did not know whom to drop.

**Fix.** A dormant process notes which client it read last. A worker that was forked for one client, and has read from it, always drops that client when a request runs on. The load cannot be undone in any case.

| Rejected | Why |
|---|---|
| Arm every process that may call `dlopen` | A patched nginx or Redis would stay slow |
| Drop the last reader in any process | A timer may load the library. So a server that does not fork still answers the one attack that loads it, from an enlarged object, as under [contain-11](unowned-attack-is-served.md) |

**Test.** [`attack_loads_its_plug_in.py`](../../testing/known-bugs/cases/arming/attack_loads_its_plug_in.py).
