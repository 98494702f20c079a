# 500,000 real hosts

## The questions

One machine holds about 5,000 hosts, and they all share one speed. So only a cluster can answer these:

1. Does `worldwide` work at all with real processes: 2,083 hosts to a machine, 48 sites, 340 ms and 1% loss? Where do such a machine's cores go? Twelve machines of 8 cores, with 25,000 hosts, are as crowded as the full size, so they answer that.
2. What do the changes that follow from that profile gain at 160,000 hosts, on 60 machines?
3. How long does one bug take to reach 500,000 hosts, on 240 machines, and why are the last ones last?
