# Ordinary liars got a correct member voted out

Ids: liars-3. Fixed.

A review of the design suspected it, and an independent test with lying hosts showed it.

**How it showed.** f+1 liars sent one member an input that faults by chance, until it was adopted. The others fetched it from that member, replayed it clean, and voted to replace the member.

**Cause.** A replay that differs was taken for proof of a lie, though vouchers exist because replays differ.

**Fix.** Only two sealed votes in one step convict. The sender's later replays still wait, as after any junk. A traitor that sends false candidates now keeps its seat until the term ends, as one that withholds its seals always could.

**Test.** The simulator's `the_one_member_on_which_an_input_faults_keeps_its_seat`.
