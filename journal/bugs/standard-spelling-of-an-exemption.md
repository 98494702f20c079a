# `[[gnu::no_sanitize_address]]` was lost

Ids: public-5. Fixed.

An independent test that recreated other projects' bug reports found it. A stack scanner with that attribute was checked, so a legitimate request was signed. With `-Werror` the file did not compile.

**Cause.** Clang drops the attribute unless AddressSanitizer is on, so a macro turned it into one that clang keeps. That one has no spelling under `gnu::`. The older `no_address_safety_analysis` had no macro.

**Fix.** Both become `no_profile_instrument_function`, which has every spelling, and changes nothing unless the build is profiled. A function that has that attribute in its own right is now exempt too, and clang warns if `no_sanitize_address` is put on a variable, as GCC does. A plug-in for the front end would be exact, but would need clang's headers on every machine that compiles.

**Test.** `each_spelling_of_an_exemption` in `crates/native/compiler/tests/programs/ordinary.cpp`.
