# This version on clusters

## The questions

1. On one machine, starved hosts turned out to be engines that waited for the file system's journal. Does the fix end the collapse on virtual machines, with their own disks and tunnels? Twelve machines of 8 cores with 25,000 hosts are as crowded as the full size, so they answer that. They also rehearse the real faults.
2. What are this version's figures at 40,000, 160,000 and 500,000 hosts, and where does the time go? Only 60, 144 and 250 machines hold those fleets as the targets ask.
3. Do the promises hold among 40,000 hosts when the network and the power are really cut?
4. After a power cut, 40,000 hosts took twice as long to catch up as before 0.3.0. Did the changes for late hosts do that? Twelve machines with 8,000 hosts are as crowded.
