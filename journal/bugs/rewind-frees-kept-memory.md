# A rewind frees memory that a library keeps

Ids: undo-4, undo-13, undo-37. Fixed.

**Found by** an independent test of containment, and an independent test of the core.

**How it showed.** After one attack, a client's stored value held another's text. The attack had been the first use of a module's thread-local variable, of a locale, or of a buffered or redirected standard stream.

**Cause.** The loader and libstdc++ allocated with the log open.

**The fix.** What the loader allocates or frees is never logged. A C++ stream commits unless it has the classic locale, and a standard one also unless it still passes its text to a C stream that has its buffer. So with a global locale, a request that has used a string stream cannot be undone.

**Test.** `a_modules_thread_local_variables_outlast_a_rewind`, in `containment/calls.c`. The first three scenes of `containment/objects.cpp`.
