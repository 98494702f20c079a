# A sync that the last term had asked for let a member seal a vote that was not on its disk

Ids: ledger-10. Fixed.

**How it showed.** A restarted member got one page with two blocks. It took up a saved vote after the first, and the second was a handover to a committee that it also sat on.
Its disk was slow, and it sealed its first vote of the new term before the sync of that vote had ended. A power cut then could have made it vote twice.

**Cause.** A request for a sync was labelled with the epoch at the end of the page, and not with that of the member that had made it.

**Fix.** A handover or a skip to a checkpoint cancels all the member's requests, including those that have not reached the shell yet.

**Test.** `a_sync_that_the_last_term_asked_for_seals_no_vote_of_the_next`, among the host's tests.

**Cost.** None.
