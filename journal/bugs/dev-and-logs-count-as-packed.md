# A file under `/dev` or `/var/log` is taken to be absent on real machines

Ids: core-382. Open.

**Found by** an independent test of the core, when a control of verdict-284's case failed with its folder in `/dev/shm`.

**How it shows.** A request reads a file in `/dev/shm` or `/var/log`, which the real server has. If the server trusts that the file opens, a legitimate `check` crashes in the sandbox, is signed, and is blocked. If a confirmed bug lies behind that file, `check` answers its exploit with a plain `allow`. Neither happens with a file in `/srv`, nor with a log that is opened for appending. It breaks B2, B4 and D2. 0.2.0 does it too.

**Cause.** Every build has the empty folders of `SYSTEM_FOLDERS` (`build/pack.rs`). `KnownFolders` takes each folder of a build for one that holds all that its server needs, except those in `MADE_UP` (`sandbox/lacks.rs`). That list lacks `/dev` and `/var/log`, so no miss under them is noted.

**Why it is open.** No fix has been tried. Both could be added to `MADE_UP`, with the devices that libraries merely try, such as `/dev/log` and `/dev/tty`, among the optional paths.

**Test.** `testing/known-bugs/run core-382`, an expected failure.
