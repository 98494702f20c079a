# A nominee accepted its seat with a term key that it had failed to save

Ids: ledger-12. Fixed.

**How it showed.** Every sync of a nominee's new key failed, and it was restarted. It logged an error and accepted its seat, so a power cut could have left it a member with no key.

**Cause.** [A start saves such a key again](term-key-not-synced.md), but only logged a failure to do so.

**Fix.** The agent keeps trying, as it does for other writes beside its keys, and the host sends no acceptance until it succeeds. The host still votes with a key that the log already names, since that key was synced before it was accepted.

**Test.** [`term_key_save_fails.py`](../../testing/known-bugs/cases/disks/term_key_save_fails.py). Run `testing/known-bugs/run ledger-12`.

**Cost.** A nominee whose key folder cannot be written is passed over.
