# Answers that Linux never gives earn false signatures

Ids: verdict-2, verdict-12, public-2. Fixed.

**Who found it.** An independent test of the sandbox, and a search for bugs that similar tools have had.

**How it showed.** One `check` got a harmless request signed if it indexed by `sched_getcpu`, or divided by `TCP_MAXSEG`, a pipe's size or the uptime. `std::random_device` made verdicts random.

**Cause.** Unknown options, commands and fields succeeded with zero. Some functions never make a system call, and so showed the real machine.

**Fix.** Socket options have Linux's defaults and keep what is set, as do limits and `prctl`'s attributes. `sysinfo`, `getrusage`, `times` and `statfs` give possible values. `renameat2` obeys its flags, and a folder can be renamed. The functions that bypass the kernel are replaced by name. An option that is still unknown is answered once with zeroes and once with ones, and a fault must come both ways. Refusing it would have let an attacker escape by asking for one. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`, which runs each case natively and in the sandbox. Also `the_random_device_of_cpp_gives_every_replay_the_same_numbers`. A program that itself executes `rdtsc` or `rdrand` still sees the real processor.
