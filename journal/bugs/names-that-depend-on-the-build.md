# One bug had two names, or two had one

Ids: cc-42, public-3. Fixed. Ids: cc-25. Partly fixed.

Two independent tests, of the checks and of other projects' bug reports, found it. Every `atoi` in an optimised program was one site, so revoking one bug unblocked the others (cc-42). A function with `target_clones` had other names on each kind of processor (public-3). A rebuild with `-Os` or `-save-temps` renamed bugs (cc-25).

**Cause.** The site lay in the C library's inline `atoi`. Keys hashed a clone's name. They also hash columns, which change when preprocessing is a step of its own.

**Fix.** `atoi` and its kin stand for their callers, and clones share their function's name. Only those bugs are renamed, and `cordon upgrade` confirms them again.

**What is left** is the part of cc-25 about `-save-temps` and distributed compilers. The separate preprocessor's output has lost the columns.

**Failed attempt.** We counted a line's sites in order instead. Both builds then gave one name, but every site's key changed, so no stored signature or revocation would name its place in a rebuilt server.

**Test.** `each_atoi_has_its_own_name_and_all_clones_have_one` in `crates/native/compiler/tests/compiler/names.rs`. The rest is in `compiler/known_bugs.rs`.
