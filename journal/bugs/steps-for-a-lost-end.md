# The steps for a lost end of the log left hosts unready or disarmed

Ids: core-5, tools-10, tools-19. Fixed.

Independent tests of the core and of the operator's tools found these.

**How it showed.** If the lost blocks had a checkpoint, every ordinary host stayed `catching_up`. If they had a lift, a host that later started alone blocked nothing. If they had a handover, the members said `no_key`, and the manual gave no way on.

**Cause.** The steps cleared only three notes, and only on members. Every host has anchors and notes of lifts. The keys of the backup's committee are erased on purpose.

**Fix.** The fault was in the manual, and no code changes. The steps now clear every note on every host. After a lost handover, `cordon audit --export` fails but saves all that the hosts have, and a new fleet imports that. The old fleet cannot be revived, since keys that could do so would also let a retired committee fork the log.

**Test.** The case `disks/end_of_the_log_is_given_up.py` takes its list of files from the manual, and follows both paths.
