# Sweeping the joined protocol

The pulse, vouchers and the new intake were written apart. The three sweeps of 3,000 seeds, with four seats, failed 4 seeds of 9,000 when they first ran together, and one more after the first fix.
Reading the new messages also found three costs that one liar could raise at will.

| Seeds | Cause | Fix |
|---|---|---|
| 9000002302, 21000000824, 21000001367: confirmed after 1.2 to 2.4 s | One report was missing, so each leave bought two inputs. The nearest liars always volunteered first, and got both | Hosts that have had the input have a share of their own, and a leave buys at least 12. The two were not measured apart. For inputs over 64 KiB this broke the bound on copies (54 at once), so those stay as they were |
| 9000000608: no handover | A module failed to load once, and was not tried again for 30 s. Four nominees were not ready meanwhile | The pause starts at 1 s, and doubles |
| 9000002392: a lease was renewed on an old pulse | The host's clock ran at 32%, so it dropped a pulse as too new, and took a later copy for fresh | A pulse counts from its first arrival. An old pulse that such a host has *not* seen before [still looks newer than it is](../decisions/pulse.md) |

| One liar sends | It cost | Now |
|---|---|---|
| Forged claims | A member checked a seal for each | 256 checks at once for each host, and then 89 a second |
| Forged reports for lost evidence | The detector hashed its whole input for each | One check each time that the witness is asked |
| False evidence, unasked | It took the member's one check in each 10 ms, so true evidence never got in | Each sender has its own turn |

The tests are the last three in the host's `hostile.rs`.
