# Frames that ended without returning caused false faults, and hid real ones

Ids: cc-22, cc-20, cc-28, cc-36. Fixed.

An independent test of the compiler and the checks found it. With `-static-libgcc` or `vfork`, a legitimate request was signed (cc-22). An exception that libstdc++ caught let a confirmed overflow pass (cc-20). A signature crashed a server that had unloaded a plug-in (cc-28). A C server aborted when its C++ plug-in threw (cc-36).

**Cause.** The runtime wrapped the unwinder and `longjmp`, and put all of a thread's records in doubt until checked code caught the exception. The wrapper could be bypassed, or find no unwinder. A doubted record was useless, but still pointed into its library.

**Fix.** Doubt is gone, and so are the unwinder's wrappers. Each function with records has a personality routine that drops them as its frame is unwound. `longjmp` and `setcontext` drop exactly the records below their targets. Compiled code reports its return from `vfork`, `clone` and `__builtin_setjmp`. [The decision](../decisions/exact-stack-records.md) has the other options. Objects from an earlier `cordon cc` lack the routines, so a program that mixes the two is refused at start.

**Test.** The cases on exceptions, `vfork` and cancellation in `crates/native/compiler/tests/programs/ordinary.cpp`. Also the `array_after_` cases of `disguises.cpp`, and `plugins.c` and `plugins.cpp`.
