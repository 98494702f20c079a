# Hosts give one input different verdicts if the server seeds from an address

Ids: verdict-21. Partly fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** Of seven hosts, some said `block` and the others `allow`, when start-up seeded a hash from an address or from `gettid`.

**Cause.** Addresses are random in each sandbox, and thread ids were real.

**Fix.** Thread ids are now [made up](inconsistent-process-ids.md). Addresses stay random. Fixed ones would make it much easier for an input to [take over every host's replay](replay-taken-over.md), and so forge a signature, which is the worse harm. That design was not built.

**Test.** `every_host_gives_a_server_the_same_addresses` is an expected failure.
