# The real path at 40,000 hosts, with rewinders that are ready

## The question

What do ready rewinders, fewer warm sandboxes and two checks gain at full size, and does the seed that ended 295 Redis servers still end any? The cluster's size, the command, the attacks and the limit are as for [the last table](real-path-with-vouchers.md).
