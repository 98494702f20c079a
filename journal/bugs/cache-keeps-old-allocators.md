# A compiler's cache kept the old `allocators`

Ids: public-12. Fixed.

An independent test that recreated other projects' bug reports found it. The owner corrected a pool's `size` and rebuilt through ccache. The pool's overflow was still not found, and nothing was refused.

**Cause.** The list reaches clang in its environment, which ccache does not hash, and `cordon service build` compared only names.

**Fix.** A program records each whole setting, and `build` refuses one that differs from `service.toml`. The owner must then clear the cache.

**Test.** `the_table_has_each_allocators_whole_setting` in `crates/native/compiler/tests/compiler/names.rs`.
