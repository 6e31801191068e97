# Why C2's own code was still slower

**Missing:** the gate of 97% is not met on every service; [the figures](../docs/figures.md) have each.

## The problem

The first build that shared C2's code ran payments at 87.5% of plain `java` (b38126b, ten pairs). The seeder itself was 10.5% slower, and a warm instance as fast as
its seeder. So the loss lay in what we did to the seeder's JVM, and not in the transport.

## Method

Seven JVMs warmed up on payments, each on its own core, and then shared one. Each variant's answers per CPU-second were divided by plain `java`'s, on eight machines at
once. Two plain JVMs agreed within 2%.

| Variant | Of plain `java` | What followed |
| --- | --- | --- |
| Plain, with the heap above 4 GB | 95.5% | Every reference was shifted. The heap now starts at 256 MB. |
| Plain, with AVX2 only, no escape analysis of callees, and long calls | 98.5% | Kept: the code is not portable or not sound without them. |
| Plain, with a fifth of C2's thresholds | 100% | Seeders used them, [for a while](#when-to-lower-the-thresholds). |
| A seeder that never opens its tap | 96.7% | See the wrong guesses. |
| It also takes records, and drops them | 95.9% | |
| The same with escape analysis of callees | 95.1% | No gain, so no claim for it was built. |
| It also makes entries, without judging secrets | 95.3% | |
| The whole seeder | 93.9% | |

Hiding private fields, and keeping proxies from being inlined, each changed nothing that we could see.

## Our threads write the service's profiles

The JDK's methods have one profile, whoever calls them. `-XX:+PrintMethodData` showed it: in plain `java`, `ArrayList.indexOfRange` had met H2's `Column` 35,160 times and
one other class 20 times. In a seeder our own blocks held its first row, and the call was megamorphic. `TreeMap` had our comparator beside H2's, so three of H2's largest
methods could not even be named. We found such sites by comparing the two dumps, and changed our code: searches by identity, no stream, no tree. This is a list of cases and
no cure. `ArrayList.add`, `String.valueOf` and `HashMap` still carry our classes.

Two cures were not built. Private copies of the JDK's collections need its internals. Making entries only once C2 is idle would hold every record on the service's heap.

## Compiles in vain

Of all bytecode that a payments seeder's C2 parsed, 15% was in compiles that were refused for a generated class and repeated. A caller inlined one method of a proxy; we forbade that one; the next try spent
the room on its sibling, up to six times. Now a whole class is marked at once, and proxies before C2 meets them.

## Wrong guesses

- *An idle agent costs 3%.* It cost 0.37% of a core, in looks twice a second. With seven JVMs on one core, that counted seven times, and in the lab's pairs it counts twice. A warm instance now looks every 2 s.
- *Eighty seconds are enough to warm up.* On busy hosts the seeders were still compiling, and one round of this experiment said nothing.
- *Compiling at a fifth of the thresholds never costs speed.* It does with an AOT cache.

## The AOT cache

Warm starts with an AOT cache ran at 85 to 86% of plain `java` on payments, and 84 to 90% on shop. The cache itself was not the cause:

| Payments, by the method above | Of plain `java` | JVMs |
| --- | --- | --- |
| Plain, with a cache that has no recorded profiles | 102%, 104% | 2 |
| Plain, with recorded profiles, which is the JDK's default | 93% | 1, and 91 and 94% in two runs of the lab |
| A seeder without a cache: usual thresholds; a fifth | 92.3%; 93.3% | 3 each |
| A seeder with a cache: usual thresholds; a fifth | 95.5%; 86.9% | 6 each |

The seeders hid the same fields. We do not know why the two together are slow. A guess: the boot is so short that C2 compiles shared library methods on the boot's profiles.
A seeder with an AOT cache now keeps the usual thresholds. Payments then ran at 97.6%, but shop at only 91.1%, which is unexplained.

## When to lower the thresholds

That made us doubt them without a cache too. Each figure is one seeder's code, in percent of plain `java`, from five or fifteen pairs in the lab:

| Thresholds | Payments, serial | Shop, serial | Shop, G1 |
| --- | --- | --- | --- |
| A fifth from the start (up to b4543c7) | 96.4, 94.9, 96.8 | 95.9, 93.6, 95.3, 93.0 | 98.6, 91.0 |
| The usual ones, given as options | 96.2, 92.8 | 98.7 | 99.5 |
| A fifth after five minutes of CPU time (ab1f415) | 97.0 | 96.6 | 101.7 |

Seeders differ by several points, so this is evidence for shop and none for payments. We chose the last row, since slow code lasts for good. It costs the start: payments lost 5.8 s in place
of 5.1 with the serial collector, though 5.6 in place of 5.9 with G1. Never lowering them would leave Lanternpay's tail to five times as much traffic. Lanternpay was not run again.
