# A child's files escape the replay's limit on memory

Ids: verdict-22. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** A replay whose child held 1,500 MiB of files was clean.

**Cause.** Only the first process's files were added up.

**Fix.** Every process counts, and the files are measured again at the end of any replay that ran long enough to fill them. A file that is only mapped, or in flight in a socket, is still bounded by processor time alone.

**Test.** `a_replay_that_runs_away_or_ends_abstains_and_leaves_the_snapshot_whole`.
