# The signature trials, run by run

We tested signatures on real parsers, with trials whose authors had not seen the sandbox's code. Each trial found a missed variant or a merged name when it was first run, so we fixed
most of those and ran it again, which means that the last runs are not blind. signatures.md gives the last runs, and this entry keeps the first ones beside them.

## Accuracy

The last runs were at 2055c07, before the guard [held requests](../decisions/holding.md). Every blocked request below is a damaged one that does trip a planted bug, too far out for AddressSanitizer.
"Both ways" means with every bug detected, and with only the variant's own bug detected.

| Real parsers | Variants allowed: first run | Last run | Blocked, of those that AddressSanitizer passes |
|---|---|---|---|
| [picohttpparser](../../testing/trials/independent/README.md) | 0 of 100,002 | 0 | **4,807** of 1,000,000 |
| Expat | 15,162 of 100,000 | 0 | 0 of 1,000,000 |
| zlib | 8,738 of 100,000 | 0 | 0 of 1,000,000 |
| [llhttp, json-c and Mini-XML](../../testing/trials/blind/README.md) | 2,187 of 108,000 | 0 | **9** of 1,020,000 |
| ... with only the variant's own bug detected | 6,802 | 0 | |
| libyaml and cmark, both ways | 0 of 108,000 | 0 | 0 of 1,020,000 |
| Jansson and http-parser | 0 of 108,000 | 0 | **10** of 1,020,000 (21 with earlier seeds) |
| ... with only the variant's own bug detected | 1,903 | **66** | |
| libcbor and YAJL | **9,403** of 108,000 | 0 | 0 of 1,020,000 |
| ... with only the variant's own bug detected | **12,275** | **2,761** | |
| libexif and libcsv, both ways | 0 of 108,000 | 0 | **54** of 1,020,000 |
| protobuf-c and Hoedown, both ways | 0 of 108,000 | 0 | 0 of 1,020,000 |

protobuf-c and Hoedown met the aim in their blind run, at 09965fd. On that same commit a rerun of libcbor let **3,163** variants through, because
[it mattered which variant was detected](trials.md#which-variant-is-detected). Two of 78 bugs had that hole, and both were fixed.

## Speed

- [Tracking offsets of 64 bits](../decisions/far-pointers.md) cost 2 to 5%. With 71ea7a8 and a004ad1 run in turn, the best run for large cJSON went from 578 to 592 µs, and for picohttpparser from 20.9 to 22.0.
- Five seconds after 10,000 signatures had been certified, code before 71ea7a8 added as much as 103 and 127 µs at the 99th percentile.
- At 71ea7a8, flooded guards delayed an outbreak in one run of three, when the machine was short of processors. a004ad1 did the same.
