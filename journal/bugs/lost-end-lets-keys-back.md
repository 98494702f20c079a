# After a lost end of the log, removed operators, tokens and hosts are back, and the import does not say so

Ids: tools-133. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** The lost end had an `operator remove`, a `token withdraw` and a `host leave --now`. The guide says that the export's decisions replace the earlier ones, and that an import names any entry that it could not carry. It succeeded, and named none. The removed key then gave a command, the token admitted a host, and the expelled host was in the fleet. A lost join or upgrade is not named either.

**Cause.** `lost_end::words` reads only revocations and observations, and `missed` counts only those.

**Fix.** `lost_changes.rs` compares three states: the last one that both logs share, the export's and this log's. Before anything else, an import gives again what ended a key: an operator's removal or new keys, a token that was withdrawn or used up, and a host's removal or update. It names every other lost change to operators, tokens, hosts and builds, and exits with 1 until that is made again.

Giving every lost command again was rejected, and not built. An export need not be the last word, so it could let in a key that was removed later. A higher threshold, or the removal of the importing operator, could lock everyone out for good. Nothing can protect the time between the restart and the import, since no host has the lost entries.

**Test.** [`lost_end_lets_keys_back.py`](../../testing/known-bugs/cases/upgrades/lost_end_lets_keys_back.py), with `lost_end_names_the_rest.py` and `lost_retirement.py` beside it.
