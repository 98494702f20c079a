# A program's own `fnmatch` is not undone

Ids: undo-110. Fixed.

**Found by** a review of the runtime.

**How it showed.** A count that the function had raised outlasted the rewind.

**Cause.** The log was paused for every call by that name, if the function was in another file.

**The fix.** It is paused only if the callee is unchecked, or is OpenSSL's.

**Test.** `a_programs_own_function_with_a_librarys_name_is_undone`, in `containment/calls.c`.
