# A full log pipe stopped the engine, and a costly log line delayed its exit

Ids: agent-6, agent-14. Fixed.

**How it showed.** With nothing reading standard error, the engine stopped at its next line, and the agent then hung. After SIGTERM, an agent took over 12 s to stop, because it replayed 16 MB to describe a blocked request.

**Cause.** Log lines were blocking writes, made under the protocol's lock. A stopping agent replayed the input of each waiting line before it synced its store.

**Fix.** A line that cannot be written at once waits in a queue of 1 MiB, and further ones are dropped and counted. A stopping agent syncs first, and writes its waiting lines without any replay.

A stuck or stopping engine also stops renewing [the lease](cut-off-host-allows.md) without which the API gives no plain `allow`.

**Test.** `lines_that_nobody_reads_hold_nobody_up_and_are_written_or_counted` in `crates/daemon/agent/src/monitoring/log_writer.rs`, and `testing/known-bugs/cases/api/stop_waits_for_replay.py`.

**Cost.** Lines can be lost while nothing reads them, and a line from an agent's last second may not name its fault.
