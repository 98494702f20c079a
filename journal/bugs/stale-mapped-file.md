# A mapped file goes stale in a replay

Ids: verdict-10. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** A server stored with `pwrite` and read through a mapping from start-up. An attack through the store was not signed, and a harmless request was.

**Cause.** The snapshot turned each shared mapping into anonymous memory.

**Fix.** Each replay maps its own copy of the file. Memory that is mapped twice gets a file if it has none. When a packed file is first written, the process's mappings, descriptors and locks follow it into memory. Copies of a descriptor share their offset again. Another process that already had that packed file open still sees the old contents. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`, which runs each case natively and in the sandbox. Also `a_mapping_of_a_packed_file_shows_a_later_write`.
