# A file with a table of pointers did not compile with `-fdata-sections -save-temps`

Ids: cc-301. Fixed.

**Found by** a review of the fix for [unused tables](unused-functions-stay-linked.md), which had caused it.

**How it showed.** The assembler stopped with "Linkage must be 'comdat'". The output of `-S` failed in the same way, and so did `-fno-integrated-as`.

**Cause.** A table's record has a section that is both tied to the table and in a group of its own. LLVM 19 writes that as a line which neither its own assembler nor GNU's can read.

**Fix.** With those options, the records stay in the unit's list. The tables are still checked, but the linker cannot drop an unused one.

**Test.** `a_table_in_its_own_section_survives_an_assemblers_text` in `crates/native/compiler/tests/compiler/builds.rs`.
