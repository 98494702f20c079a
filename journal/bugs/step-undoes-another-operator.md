# A command of several steps undid what another operator had done in between

Ids: tools-480. Fixed.

**Found by** an independent check of the promises, in 23 of 90 tries.

**How it showed.** `observe on --new` for more hosts undid a simultaneous `observe off --entry N`. Both exited with 0, and the exploit passed.

**Cause.** When another command came first, `submit` sent its own again unless its *subject* had changed. That is right for a command that the operator has typed, which means the same later. It is wrong for one that was worked out from the log. By reading, the same was true of the hold for hosts of 0.2.0, of the observations, bars and links that `import`, `enrol` and `upgrade` carry, and of the further entries of `revoke`, `allow` and `observe --entry`. A step could also be stale with no retry at all, if the session had read the other command while it waited for its own.

**Fix.** Those subcommands run inside `planning::replan`. Before each seal, `submit` looks for another operator's command for the same service since the plan was made. If there is one, the subcommand starts again, and carries on where it stopped. An upgrade still fails if another upgrade or a retirement has overtaken it.

| Option | Verdict |
|---|---|
| Repeat `pin_earlier` before each retry | It mends one of about ten places, and not a step that is stale without a retry |
| Fail whenever any command came first | Two operators with different services would fail each other |
| Put the observers in the command's basis | Hosts check that, so it changes the log's rules |

**Test.** `testing/known-bugs/run tools-480`, which holds the command up by a full pipe, and the table in `planning.rs`.
