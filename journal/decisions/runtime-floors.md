# The runtime has floors

The runtime is seven folders, and each uses only those below it. Five calls go up, and one header lists them. The state that was one `struct undo` now has five owners.

## The problem

A reviewer found that `checks/`, `live/` and `contain/` called each other in a cycle of about 90 files, and that `struct undo` had about 60 fields. We compiled each file, and listed the symbols that it took from another folder. All six directions were in use. Whichever order the three folders were given, at least 25 symbols went up.

## The options

| Option | Result |
|---|---|
| Order the three folders, and list the exceptions | The list would be the old cycle under a new name |
| No call goes up at all | A check must raise its fault, and a read must notice a new table. Function pointers would only hide that from the linker, and cost a load |
| **Move what is used from below down, and name the rest** | Chosen. The undo log, the judge, the recorder and the kept descriptors each became a floor. `cordon_raise` makes one call where it made three |

`scripts/dependencies` compiles each file and reads its symbols, which takes about 2 s. A search of the text could not tell a prototype from a call.

## The state

| State | Who changes it |
|---|---|
| `cordon_log`: the log's memory, actions and new blocks | `log/`, and the files of `contain/` that open it or rewind |
| `cordon_owner`: whose request is running | Only `owner.c`. Other files get a constant pointer, and the compiler refuses the variable's name |
| `cordon_locks` | Only `locks.c` and `claims.c` |
| `cordon_redo`: a search | `redo.c` and the files that feed its runs |
| `cordon_undo`: the checkpoint, in 12 fields | `contain/` |

## The seven flags did not all fit one enum

We guessed that they were seven names for one state. Three were: `owned`, `owned_by_loop` and `has_left_handler` are now `enum tie`, with four values. The other four vary by themselves. A client may await its reply after it has ceased to be the owner, and that is how a shared handler is noticed. One enum would have needed a value for each mixture.

The enum cannot keep a stale flag, so two corners differ. A later client of a turn that was disowned is no longer taken back at its reply, as the first never was. And a rewind puts back the tie that its checkpoint had. No test of containment changed.
