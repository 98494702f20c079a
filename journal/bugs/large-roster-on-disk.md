# A read error under a very large roster kills the agent

Ids: roster-1. Open.

A roster of over 16 MB is [mapped from the code cache](../decisions/half-a-million-hosts.md#the-roster), so a page that the disk cannot give raises SIGBUS.

Reading each record with `pread` would return an error instead. But `Fleet::get` lends the record, and applying a block depends on it, so each caller would need a way to stop and try again.

The test is `a_large_copy_outlasts_the_file_on_the_disk`, in `trusted_copy/mod.rs`.
