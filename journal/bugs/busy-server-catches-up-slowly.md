# A busy server took far more than 5 s to catch up

Ids: outside-5. Fixed.

**How it showed.** A host that shared its core with four busy processes took 14.9 and 21.6 s over 600 blocks of 31 seats. On an idle core it took 0.4 s.

**Cause.** Pages were checked 14 levels of niceness below the agent. That was tuned for the lab's 83 hosts on one core.

**Fix.** Once a catch-up has waited a second for its checks, a thread with the agent's usual priority takes over, beginning with the page that is under way. The busy host then took 2.2 s.

**Test.** [`busy_server_catches_up_slowly.py`](../../testing/known-bugs/cases/deadlines/busy_server_catches_up_slowly.py). It judges real time, so it does not gate CI. Run `testing/known-bugs/run outside-5`.

**Cost.** After that second, the checks compete with the server's own work, and with the engines of any other agents on the machine.
