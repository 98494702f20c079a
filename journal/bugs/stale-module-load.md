# After an upgrade and a rollback, hosts never guarded again and said that they were ready

Ids: storage-1. Fixed.

**How it showed.** Hosts that had been down for an upgrade came back, and the operator then went back to the first build. About a third of them answered 503 to every request from then on, with `ready: true`.

**Cause.** The protocol and the agent each kept a record of which modules were loaded. At a start the agent unloaded the retired module before the protocol had read the answer to its load.
That stale answer put the module back in the protocol's record, so it never asked for it again.

**Fix.** The protocol is the one owner. The agent unloads only on `Action::UnloadModule`, which is never given while a load of that module is under way. An answer for a module that is no longer wanted leads to that action.

**Tests.** `a_module_that_is_retired_while_it_loads_is_loaded_again_when_it_comes_back`, which fails without the fix, and `a_module_is_unloaded_once_it_is_retired_and_never_while_it_loads`, in `crates/protocol/host/tests/host/modules.rs`.

**Cost.** A retired module that a host needs for copying evidence stays loaded until the first command after that is done.
