# Several overruns by library calls were missed or misjudged

Ids: cc-23, cc-33, cc-43, cc-44. Fixed.

Two independent tests, of the checks and of real servers, found it. A detector missed overruns of a struct parameter, of `%40c`, of anything after `%ms`, and by a `sprintf` that fails (cc-23). A far index given to `%s` leaked another block (cc-33). `snprintf` that starts past its buffer's end counted as one byte, and overwrote the next variable (cc-43). `qsort` counted as a read (cc-44).

**Cause.** A struct parameter lies in its caller's frame, with no padding. The other five were gaps in the models of those calls: conversions that were not followed, variadic pointers with no base, and a room that wrapped around.

**Fix.** Checked code copies such a parameter to a variable if it could be overrun, so its frame grows by that much. It notes the base of each variadic pointer that has an offset, with one more call of the runtime for each. The models are corrected.

**Test.** The `parameter_`, `characters_`, `scanning_`, `failing_`, `printing_`, `appending_` and `sorting_` cases in `crates/native/compiler/tests/programs/disguises.c`.
