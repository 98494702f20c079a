# A survey outlasted its reason, and could stop a member for good

Ids: seeds-6. Fixed.

**How it showed.** Random runs among many liars had been allowed only f lost disks in all. With that limit lifted, seed 6000000085 ended with two members paused as `survey`, though only one still said `lost`.
Scripts then showed it within f, in two ways. A member hears that one member is `lost`, and later, when that one has recovered, that another is. Or a wiped founder reads the log from its start, and a liar of the retired first committee says `lost` too.
If over a third of the fleet was silent, the member did not vote again until it was restarted.

**Cause.** A member counted each host's latest answer, however old, in whichever committee its log had reached. Once the count had been over f, nothing but two thirds of the fleet ended the survey.

**Fix.** A survey lasts only while the count is over f.

**Test.** The first two in `crates/protocol/host/tests/host/surveys.rs`. Random runs among many liars now lose a disk whenever the earlier losers say that they have recovered.

**Cost.** Beyond f, if barely more than f members have lost data and some recover without having heard of the rest, the others end their survey too.
While more than f members say `lost` at once, the committee still waits for two thirds of the fleet.
