# With a stuck engine, one call for the status stopped the guard

Ids: agent-29. Fixed.

**How it showed.** A write to the key folder hung. The guard still blocked a confirmed attack, until a monitor asked for `/v1/status`. It then answered no check, and a proxy with `--fail open` passed the attack in spite of `block_unchecked`.

**Cause.** `/v1/status`, `/v1/log`, `/v1/confirmed` and `/metrics` waited for the protocol's lock on a thread that also serves checks, and accepts connections.

**Fix.** They wait on a worker, one at a time. A caller that gives up frees its connection.

**Test.** `testing/known-bugs/cases/api/status_of_stuck_engine.py`.

**Cost.** Each such call goes to another thread, which is started if none is idle. They still get no answer while the engine is stuck.
