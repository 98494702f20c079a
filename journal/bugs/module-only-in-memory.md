# Members enrolled a module that they could not save, and a restart stopped the fleet

Ids: storage-8. Fixed.

**How it showed.** The members' disks had room for votes but not for a module. `cordon enrol` returned 0 with the module on no disk. After a restart every member was paused as `no_module`, no host became ready,
and so the service could not be retired either.

**Cause.** A module that was kept only in memory counted as loaded, even for a vote. Its folder was never synced. One missing module, even a staged one, kept a host from voting and from being ready.

**Fix.** A member votes to enrol a module only after a load that has synced the file and its folders, even if it had loaded that module before. Every host syncs the modules that it fetches, and a nominee accepts a seat only with all of them loaded.
A host that lacks a module no longer waits for it: it votes on everything else, guards its other services, and says `no_module`.

**Tests.** `a_module_that_cannot_be_saved_guards_but_is_not_vetted`, in `crates/daemon/agent/src/guard/programs.rs`. `a_member_pools_an_enrolment_only_once_it_has_vetted_the_module` and
`a_member_that_lacks_a_module_votes_and_says_that_it_is_not_ready`, in `crates/protocol/host/tests/host/modules.rs`. All three fail without the fix.

**Cost.** Each host makes four syncs for each module that it fetches. No module can be enrolled while more than f members have no room for it.
