# Labels' addresses were small numbers

Ids: cc-41. Fixed.

An independent test of the compiler and the checks found it. An interpreter that tells opcodes from labels by their size answered wrongly, even while dormant.

**Cause.** Each `&&label` became 1, 2, 3 and so on, to mean the same in every copy of its function.

**Fix.** The numbers are added to the function's address. A computed jump costs one subtraction more.

**Test.** `labels_have_addresses` in `crates/native/compiler/tests/programs/ordinary.cpp`.
