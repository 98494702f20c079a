# Traitors delayed a confirmation by naming true bugs before they proved them

Ids: committee-2. Fixed.

**How it showed.** Ten traitors of 31 listed a dozen true bugs and proved none for 8 s. When they then gave those bugs to one correct
member, an outbreak in the simulator took 2 to 2.5 s to be confirmed, where the limit is 1 s.

**Cause.** Requests for a proof back off to 640 ms, and go to eight sources at a time. A correct member that listed the entry later
was put behind the ten traitors, and inherited their wait. It sealed no list without that bug meanwhile.

**Fix.** A source that comes after the first request is asked next, and the wait starts again (`Wanted::add_source` in
`committee/src/pool/fetcher.rs`). Requests for one entry are still at least the first wait apart.

**Test.** `bugs_that_traitors_name_early_do_not_delay_confirmation`, in `testing/sim/src/adversary/named_early.rs`.

**Cost.** Each seat can restart the wait once for each entry, which adds a few small requests.
