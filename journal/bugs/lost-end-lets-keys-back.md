# After a lost end of the log, removed operators, tokens and hosts are back, and the import does not say so

Ids: tools-133. Open.

**Found by** an independent test of the operator's tools.

**How it showed.** The lost end had an `operator remove`, a `token withdraw` and a `host leave --now`. The guide says that the export's decisions replace the earlier ones, and that an import names any entry that it could not carry. It succeeded, and named none. The removed key then gave a command, the token admitted a host, and the expelled host was in the fleet. A lost join or upgrade is not named either.

**Cause.** `lost_end::words` reads only revocations and observations, and `missed` counts only those.

**Test.** [`lost_end_lets_keys_back.py`](../../testing/known-bugs/cases/upgrades/lost_end_lets_keys_back.py).
