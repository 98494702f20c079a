# A signed attack passes if its own request loads the library that has the bug

Ids: cc-510. Open.

**Found by** a tester. 0.3.0 has it too.

**How it showed.** A server forked for each client, and loaded a plug-in when a request first needed it. The plug-in's overrun was signed, and the server counted as armed. Every attack that came first on its connection was carried out and answered. One that followed a harmless request was stopped.

**Cause, by reasoning.** A process whose code has nothing that a signature names runs plain code. Loading the library arms it, but the running function stays plain until it next reads, and calls the plug-in's plain code.

**Left to try.** Have a function resume in its checked copy after `dlopen`, or arm a process that calls `dlopen` while it has signatures for code that it lacks.

**Test.** [`attack_loads_its_plug_in.py`](../../testing/known-bugs/cases/arming/attack_loads_its_plug_in.py), an expected failure.
