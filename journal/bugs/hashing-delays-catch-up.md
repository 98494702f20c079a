# Checking the code cache delayed catch-up and outbreaks

Ids: stress-260. Fixed.

**Who found it.** [A comparison of the deadlines](../runs/cost-of-0.3.0.md) at 2,000 hosts.

**How it showed.** At 53bc130f the slowest catch-up after a power cut took 2.9 to 3.2 s, where 8c539b8b took 1.4 to 2.3 s. `thirty-bugs`, which restarts a tenth of the fleet, was later too.

**Cause.** [The fix for K33](rotten-bit-in-unpacked-build.md) hashed a build's unpacked files whenever anything asked for them: as an agent loaded the build, as it prepared the namespaces, and as a sandbox started. Only the last runs the files. In a profile of 600 hosts, reading and hashing took about 8% of the samples during the outbreaks.

**Fix.** Only a sandbox's start checks every byte. The other two check sizes and dates, as they did before.

Catch-up then took 2.1 to 2.7 s, against 1.5 to 1.7 s for 8c539b8b in the same comparison. So this was not the only cause.

**Test.** `loading_a_build_does_not_read_its_unpacked_files`, which fails without the fix. `a_damaged_byte_in_an_unpacked_build_is_mended` still passes.
