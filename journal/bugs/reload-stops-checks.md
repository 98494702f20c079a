# While the key folder could not be read, one reload stopped the guard

Ids: agent-33. Fixed.

**How it showed.** A read of `override.toml` hung, as on a frozen disk. After one call of `/v1/reload` the agent answered no check, and a proxy with `--fail open` passed a confirmed attack in spite of `block_unchecked`.

**Cause.** [The fix for agent-29](status-stops-checks.md) left this call on a thread that also serves checks, and accepts connections.

**Fix.** Reloads run on a worker, one at a time. Their lane is not that of the status, since an override must work while the engine is stuck.

**Test.** `testing/known-bugs/cases/api/reload_stops_checks.py`.

**Cost.** None that was measured.
