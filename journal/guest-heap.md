# A guest's heap is counted, not borrowed

## The problem

A guest ran out of memory when its host did. The host also holds the client, received code and profiles, so a table of 85 MB fitted
without a cache and not with one. And two million small objects, which take 48 MB under `java`, took 160 MB here.

## Options

| Option | Result |
| --- | --- |
| Drop or move the client's data at a full heap | [Tried earlier](bugs/client-takes-the-guests-last-heap.md). Half a megabyte stayed. |
| Keep a fixed part of `-Xmx` for the runtime | Not built. The cases need 81 of 96 MB for the guest, and a large build's code needs more than the rest. |
| Make `-Xmx` a counted limit, and give the host its default share | Chosen |

Each allocation raises two upper bounds: the guest's bytes by HotSpot's sizes, and by ours. Every 256 KB the host's own figure for its heap
lowers them, which is enough for most guests. When a bound passes its limit, dead references are cleared and a census walks what the guest can reach.
Only a census can fail an allocation. So the failure does not depend on when censuses happen, and a native may count too much.

Strings, boxes and primitive arrays are the host's and have no room for a mark. A first census therefore counts small ones once for each reference, and
an exact one with an identity set follows only if under an eighth of the limit is left. The optimizer no longer drops an unused `new`, which could be the one that fails.

## Cost

CPU time in ms of whole processes, medians, with ad5bf258 beside it on the next core. The machine had a load of 60, and single runs differ by a factor of up to two.

| Work | Runs | ad5bf258 | Counted |
| --- | --- | --- | --- |
| Lanternpay, start and 200 requests; three series | 21, 45, 45 | 1,009, 946, 999 | 980, 921, 1,058 |
| Lanternpay, 300,000 requests; two series | 6, 9 | 8,951, 11,875 | 9,675, 10,657 |
| 40 million short-lived values, `-Xmx64m` | 3 | 2,348 | 2,657 and 2,384 |
| The same beside 700,000 live strings | 3 | 9,502 | 2,882 and 3,706 |

No difference shows through the noise but the last. We take that for the old host's full collections in a tight heap, and did not check.

## What it does not close

- The build is counted [by an estimate](bugs/installed-code-takes-the-guests-heap.md). One that takes most of the host's heap makes the host decide again.
- `-Xmx` no longer bounds the process. `-XX:MaxHeapSize` does.
- A builder counts one byte for each character of its capacity, even once it holds wider ones. Noticing that moment would take a look at every addition.
- An exact census needs up to 32 bytes for each string, box and primitive array. If the host lacks those, the rough count stands, and may be too high.

## A wrong guess

We let a builder's growth pass, and failed the next addition. A model reviewer showed that a guest which caught that error then stayed over its limit for good. The addition is now taken back.
