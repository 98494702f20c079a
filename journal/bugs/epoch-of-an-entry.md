# Hosts gave different epochs for one entry

Ids: none. Fixed.

**How it shows.** The check of every row at 71f13541 (seed 313, `31-seats`) saw B5 break 188 times and B3 63 times, all for entries 212 and 213, just after a handover.
Every host had the same hashes, but `/v1/log` said `"epoch": 3` on some and 4 on others.

**Cause.** Committee 3 confirmed both signatures, and committee 4 ordered them in block 58. Each member makes its own certificate for a block. Some of those had the seal of a member
that had not replayed the inputs, and so carried committee 3's vouchers. The API then gave the voucher's signers, and also its epoch, though `epoch` is documented as that of the block.

The log had not forked: `epoch` was the only field that differed in the 188. And all 63 lists of reporters had 11 hosts outside committee 4, which had gathered new reports. They were judged against
committee 3, in which most of them had sat.

| Option | Why not |
|---|---|
| Call `epoch` the signers', and stop comparing it | An entry would have no field that says who ordered it, and its reporters could not be checked from outside |
| Give the block's signers | Some of them have not replayed the input and lack the reports, which was committee-25 |

**Fix.** `epoch` is the block's again, and `signers_epoch` is added where the signers are of the term before.

**Tests.** `an_entry_has_one_epoch_whichever_certificate_a_host_holds`, in the agent's `views.rs`.
