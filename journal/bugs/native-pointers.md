# Pointers and arguments that work on x86-64 Linux got false signatures

Ids: sandbox-6. Fixed.

**How it showed.** Six natively clean requests were blocked by every host: a tag in a pointer's top bits, a test for a negative pointer, `%p` into 16 bytes, a 32-bit distance between globals, a `va_list` advanced by a helper, and a variadic struct of one `float`.

**Cause.** The sandbox keeps an object's slot in the top bits of its pointers, and passed variadic arguments as WebAssembly does.

**Fix.** No slot reaches the sign bit. An address is printed with 47 bits. A `va_list` is an array, and each variadic argument has the size and alignment that `va_arg` expects. The replay ends as unchecked if the program tags or cuts off a pointer's top bits, or if a failed access lands in an object whose distance from its own the program has taken.

**Test.** `pointers_arguments_and_jumps_work_as_on_x86_64_or_end_the_replay` in `crates/sandbox/tests/fidelity.rs`.

**Cost.** A stack slot has 128 generations, where it had 256. Each subtraction of pointers has one more comparison. A program that uses NaN-boxing cannot be checked.

**Review.** A function that took a variadic argument when none was passed, as wrappers of `fcntl` do, still faulted. A direct call now passes a spare one. The new `va_list` also kept a service that defines `__unused` from compiling. Both have tests in `fidelity.rs`. [Other differences remain](unnoticed-differences.md).
