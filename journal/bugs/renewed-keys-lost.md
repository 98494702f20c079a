# A power cut while keys were being renewed ended the fleet

Ids: operator-6. Fixed.

**How it showed.** `cordon keygen host --renew` ran on f+1 members, and they restarted before `cordon host update`. Every disk was whole, but nothing could be confirmed and no command could be given, ever again.

**Cause.** The new identity was renamed over the old one at once.

**Fix.** `--renew` adds a file. The agent seals with the identity that its log names. It sends each datagram under every identity that it has, because its own log or its peer's may lack the update. It erases the older ones once it has been ready for 10 s with the new one in its log.

**Test.** `old_keys_last_until_the_new_ones_are_in_the_log`.

**Cost.** From its restart until the old key is erased, a host sends every datagram twice, and its peers count one copy as dropped. A host with three unused renewals gets no fourth.
