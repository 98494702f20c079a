# A folder's descriptor stops working in a replay, and `/proc/self/fd` is missing

Ids: verdict-14, public-11. Fixed.

**Who found it.** An independent test of the sandbox, and a search for bugs that similar tools have had.

**How it showed.** After 32 other folders were opened, `openat` failed, so an exploit was allowed. A child that listed its descriptors gave up, so its bug was never signed.

**Cause.** A ring of 32 names forgot folders that were still open, and never knew copies.

**Fix.** Each descriptor has its own entry, which a copy inherits. The listing of `/proc/self/fd` is made up from the open descriptors. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`, which runs each case natively and in the sandbox.
