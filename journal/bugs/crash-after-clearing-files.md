# A crash after deleting many missing files gets no signature

Ids: verdict-281. Fixed.

**Found by** an independent test of fixes to the sandbox. It is a regression since commit b0ebf1a9.

**How it shows.** Before its null pointer, a request deletes `part.0`, `part.1` and so on, until one is missing or for 200 names. The detection gets 422, and 35448d4e accepted it. With 128 names it is still accepted.

**Cause.** `unlink` now asks whether its path exists, so the full machine imagines each. `look_up_to_change` gives up once there is no room for more, and a replay that gave up counts as one that avoided the crash. A loop that ends at the first miss always gets that far.

**Fix.** A file that is only to be deleted needs no room. Once there is none, the call succeeds and records nothing, and a row of names ends after 2,000 as it does for `access`. `rename` and `truncate` still give up there.

**Test.** The case `crash_after_clearing_files.py`.
