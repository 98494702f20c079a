# With a cached log that the fleet had given up, `revoke` lifted the wrong signature

Ids: operator-7. Fixed.

**How it showed.** After the guide's last resort, `cordon import` exited with 0 and sent nothing. `cordon revoke BUG` revoked another bug, which had the same index in the new log.

**Cause.** A member with a shorter or different log counted as attesting to the operator's. A revocation named only an index.

**Fix.** A member's answer has the hash of its last entry. It attests only if that hash is in the operator's log, and it has all that the operator had cached. A command's approvals cover a *basis*: the log's hash at the last command, and the signature, host or operator that it acts on.

**Test.** `a_member_does_not_attest_to_a_cached_log_that_it_lacks`, `a_revocation_lifts_only_the_signature_that_it_was_made_for` and `a_command_is_void_in_a_log_with_other_commands`.

**Cost.** The formats of a command, of the state and of `Present` change. Each grows by a hash. After the last resort, each operator must delete the cache, as the error says.
