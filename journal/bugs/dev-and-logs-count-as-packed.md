# A file under `/dev` or `/var/log` is taken to be absent on real machines

Ids: core-382. Fixed.

**Found by** an independent test of the core, when a control of verdict-284's case failed with its folder in `/dev/shm`.

**How it showed.** A request reads a file in `/dev/shm` or `/var/log`, which the real server has. If the server trusts that the file opens, a legitimate `check` crashes in the sandbox, is signed, and is blocked. If a confirmed bug lies behind that file, `check` answers its exploit with a plain `allow`. Neither happens with a file in `/srv`, nor with a log that is opened for appending. It breaks B2, B4 and D2. 0.2.0 does it too.

**Cause.** Every build has the empty folders of `SYSTEM_FOLDERS` (`build/pack.rs`). `KnownFolders` takes each folder of a build for one that holds all that its server needs, except those in `MADE_UP` (`sandbox/lacks.rs`). That list lacks `/dev` and `/var/log`, so no miss under them is noted.

**Fix.** There is now one list. Six devices that programs merely try, such as `/dev/tty`, count as optional, and so does a log that start-up only creates or tests for. The supervisor applies this, so it holds for stored builds too.

**Cost.** A request that opens another missing file there is `unchecked`, as it is elsewhere. Naming its subfolder in `files` settles that.

**Test.** The case `files_under_dev_and_logs.py`.
