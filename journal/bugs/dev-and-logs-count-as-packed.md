# A file under `/dev` or `/var/log` is taken to be absent on real machines

Ids: core-382, verdict-422. Fixed.

**Found by** an independent test of the core, when a control of verdict-284's case failed with its folder in `/dev/shm`.

**How it showed.** A request reads a file in `/dev/shm` or `/var/log`, which the real server has. If the server trusts that the file opens, a legitimate `check` crashes in the sandbox, is signed, and is blocked. If a confirmed bug lies behind that file, `check` answers its exploit with a plain `allow`. Neither happens with a file in `/srv`, nor with a log that is opened for appending. It breaks B2, B4 and D2. 0.2.0 does it too.

**Cause.** Every build has the empty folders of `SYSTEM_FOLDERS` (`build/pack.rs`). `KnownFolders` takes each folder of a build for one that holds all that its server needs, except those in `MADE_UP` (`sandbox/lacks.rs`). That list lacks `/dev` and `/var/log`, so no miss under them is noted.

**Fix.** There is now one list. Six devices that programs merely try, such as `/dev/tty`, count as optional, and so does a log that start-up appends to. A build of 0.2.0 gains this with `cordon upgrade`.

**Incomplete at first, verdict-422.** To spare such a log, the supervisor ignored every path under `/var/log` that start-up only tested for. An independent test of the fix had a legitimate request taken for an exploit, by a server that opens its log only if `access` finds the folder. The replay library now makes the exception, since it sees `O_APPEND`.

**Cost.** A request that opens another missing file there, or calls `stat` on one, is `unchecked`, as it is elsewhere. A crash gets no signature [if an empty file there turns it away](empty-file-turns-an-attack-away.md). Naming its subfolder in `files` settles that.

**Test.** The cases `files_under_dev_and_logs.py` and `log_that_start_up_tests_for.py`.
