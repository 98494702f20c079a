# A symbolic link in `data` let the agent overwrite its own key

Ids: none. Fixed.

**How it showed.** The audit's `data_is_not_trusted` puts a link to `keys/identity.key` at `data/store`. Twice, on a loaded machine, the key had changed after the agent's start.

**Cause.** The threat model does not trust the contents of `data`, but the agent followed links when it opened files there for writing.

**Fix.** The store, the snapshot and their temporary files are opened with `O_NOFOLLOW`. So is the temporary file of a fetched module, which the first fix had missed.

**Test.** `no_write_follows_a_symbolic_link_out_of_the_data_folder` and `saving_a_module_follows_no_symbolic_link`.

**Cost.** `data/store` can no longer be a link to another disk: the agent reads it, and cannot write. Make `data` itself the link.
Hard links are not detected. Linux's `fs.protected_hardlinks` keeps other users from making one to a key.
