# A daemon that checks its user, enters a new root or looks at a device is never signed

Ids: user-4, user-6, user-10. Fixed.

**Who found it.** An independent trial of twenty real servers.

**How it showed.** Eight of them could not be built, or dropped every session in the sandbox.

**Cause.** `setuid` changed nothing, `chroot` was refused, and `/dev/urandom` was a plain file.

**Fix.** The library keeps users, groups and capabilities by Linux's rules, and a root for each process. It shows `/dev/urandom` as a device. A server starts as user 1000, who may change ids as root could. If it then fails to start, or hangs up on a client, `build` tries root, and records that as a folder in the bundle, so neither a key nor the format changes. Always starting as root would have broken the servers that refuse it. Three of the eight were tried again, each with a planted overrun: mini_httpd with `-r`, chrony, and ProFTPD after an anonymous login. `cordon service replay` found all three, where 0.2.0 could build none. A build carries its own replay library, so a stored one needs `cordon upgrade`.

`cordon status` also asks the detectors' hosts for faults that no replay reproduced, and shows each as a gap. That costs it one more round trip.

**Test.** `unreproduced_is_protected.py` among the cases, and `each_imitated_call_acts_as_it_does_outside_the_sandbox`, which runs each case natively and in the sandbox. Also `a_server_that_insists_on_root_gets_it_and_one_that_hangs_up_is_not_clean`.
