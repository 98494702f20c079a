# An input that takes over its replay can forge its verdict

Ids: K14, K13. Open.

**Who found it.** A review of the design.

**How it showed.** Such an input can name any site in the build and get it signed, or call itself clean. In the fork that `check` reuses for a harness, it can also change the answers to up to 4,096 later requests.

**Cause.** The checks run inside the process that they check, so the supervisor has only that process's word.

**Why it is open.** No fix was attempted. It needs checks that the program cannot reach, as in an emulator. A fresh fork for every check would close K13 alone.

**Test.** `an_input_that_takes_over_its_replay_cannot_name_an_innocent_site` and `an_input_that_takes_over_its_replay_changes_no_later_answer` are expected failures.
