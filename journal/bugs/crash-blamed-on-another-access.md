# A crash in a library was signed under an innocent function's name

Ids: none. Fixed.

**Found by** a tester who planted the shapes of public advisories in small servers.

**How it showed.** An unchecked library followed a wild pointer, and the signature named a correct access, often in another function. An overrun in a worker program that the build lacks was also called `heap-buffer-overflow`, though its array was on the stack.

**Cause.** The runtime took the nearest record of an access within 512 bytes of any address that looked like a return address. A library that leaves the frame pointer alone made that an address in its caller's caller. The kind of an overrun was guessed from its object, and an unknown object counted as a block.

**Fix.** Each checked function has a record at its start, and each checked call one at its end. `checks/crash_sites.c` accepts a return address only if the call before it leads into the runtime, or is a checked call that leads to the code that crashed. An access that is exempt from checks has a record too, and any other crash has no site. An overrun of an unknown object is a `buffer-overflow`.

**Failed attempt.** At first a crash in a function marked `no_sanitize` had no site either. The guard then called such a request `unchecked` where it had blocked it, which the control of the test for K13 showed.

**What remains.** The same tester saw PHP's overrun of an `emalloc` block signed as a crash in the allocator. That name is true: the allocator did follow a spoiled pointer, and the overrun was never seen, because that allocator is not listed. Only checking such allocators can name the cause.

**Test.** `a_crash_in_an_unchecked_library_is_not_blamed_on_another_access` in `cordon-compiler`. 0.3.0 blames an access in all five of its cases.
