# After an import into two builds, `allow` leaves the bug revoked on one

Ids: tools-282. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** A new fleet had two builds that name a revoked bug differently, and imported that revocation. `cordon allow` succeeded, the bug was signed again, and `check` blocked it. The older build's servers went on passing the exploit. Commit 35448d4e and 0.2.0 stop it on both builds.

**Cause.** The import gives each name a bar of its own, with no link, and `allow` cannot tie two bars together, since neither has evidence. By the code, this is because f98464e0 moved `follow_bars` into `prepare_import`. It now runs before the first build's bar exists, so the second build's plan has no move from it.

**Fix.** Each build's import follows the bars again, after the builds before it have had theirs.

**Test.** [`allow_leaves_an_imported_bar.py`](../../testing/known-bugs/cases/upgrades/allow_leaves_an_imported_bar.py).
