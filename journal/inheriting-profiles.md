# The next release starts from this one's profiles

**Problem.** After a change of one line, a release was seeded from nothing: payments took three minutes on one core at a fifth of full load, and its seeder lost half as much again as plain `java`. Code may not cross builds, but a profile is only a guess.
[The manual](../hotspot/README.md#inherited-profiles) has the outline, and [the steps](#the-steps) are below. A seeder that inherits is an *heir*.

## Figures

`fleetwarm lab releases` on payments, on 32 cores that ran nothing else, all chains side by side, every answer checked. Each seeder was ended as soon as it was done. Speed is a warm start's, in percent of plain `java`, from one pair each.

| Shape, requests a second, chains | Release | Nine tenths of the entries, s | Done, s | Compilers, CPU s | Not served, s | Speed |
| --- | --- | --- | --- | --- | --- | --- |
| Two cores, 2,400, two | First | 86, 87 | 109, 111 | 53 | 22 (plain: 7, 9) | 106, 108 |
| | Second | 30, 33 | 41, 44 | 23 | 6 | 98, 99 |
| | Third to sixth | 29 to 38 | 41 to 50 | 22 to 28 | 5 to 7 | 97 to 100 |
| | Seventh, which counts anew | 42, 43 | 53, 55 | 28 | 11, 12 | 98, 99 |
| | Eighth | 27, 30 | 38, 42 | 22 | 6 | 98, 100 |
| One core, 2,400, three | First | 159 to 177 | 209 to 229 | 58 | 54 to 58 (plain: 34) | 101 to 103 |
| | Second | 98 to 139 | 125 to 176 | 30 | 17 to 21 | 98 to 100 |
| The same with two seeders, two | First | 153, 160 | 199, 201 | 56 | 58, 60 (plain: 28) | 100, 102 |
| | Second | 88, 89 | 113, 118 | 28 | 18, 20 | 97, 97 |
| | Third | 71, 77 | 92, 95 | 29 | 26, 27 | **93, 93** |
| One core, full load for 140 s, three | First | | | 35 to 41 | 77 to 90 (plain: 58) | 103 to 106 |
| | Second | | | 22 to 24 | 43 to 49 | 101 |
| Shop, two cores, 800, one, on a busy machine | First | 347 | 429 | 128 | 62 (plain: 47) | 105 |
| | Second | 133 | 169 | 71 | 34 | 106 |

So an heir loses less than plain `java`, but not half. It takes a bit over a third of the time on two cores, and not the quarter that was the aim. On one core it cannot: its boot, its compilers and its reader take about 40 CPU-seconds, beside the service.
Speed does not fall from the second release to the eighth, where the time ran out. But it is 3 to 8 points below a first release's.

So it was at first off by default.

## Why the code was slower

Five first releases of payments each had several heirs, one for each variant ([the switches](patches/variants-of-a-seeder.patch)). All had two cores and 2,400 requests a second, on a machine that ran nothing else, and every answer was checked.
Each first release and its heirs shared one plain twin. Cells are means of five, or of ten for the bold row of the second run; two have four. Twins differ by 3 points either way, and one cell's error against another is about one point. Compare only within a run.

| Seeder | Speed, first run | Speed, second run | Done, s | Compilers, CPU s | Not served, s (plain: 6.7) |
| --- | --- | --- | --- | --- | --- |
| The first release | 103.4 | 102.5 | 95; 106 | 46; 51 | 12; 14 |
| The same code, timed again after all its heirs | 100.3 | 102.5 | | | |
| An heir as it was | 97.9 | | 51 | 27 | 8 |
| Without the former sizes of code | 95.0 | | 58 | 34 | 8 |
| With a sweep that inlines as usual | 100.5 | | 65 | 38 | 7 |
| Both | 96.6 | | 74 | 47 | 8 |
| With *precedents*: what was inlined may be again, whatever its size | 98.5 | | 51 | 28 | 7 |
| Those, and the usual sweep | 101.5 | | 64 | 39 | 7 |
| Those two, and 40 s more for a heat map | 102.0 | | | | |
| Those two, with counts of its own | 100.8 | | 76 | 40 | 15 |
| **The sweep inlines little only in methods that get no calls** | | 99.3 | 51 | 28 | 6.2 |
| That, with precedents: today's design | | 100.7 | 52 | 29 | 6.4 |
| Without precedents, and with no profiles for H2, as for much new code | | 100.0 | 52 | 30 | 7.2 |

There were three causes.

- **The sweep spared effort on code that is in use,** which cost about 2.5 points. A heat map of a few thousand samples had 620 methods, and `perf` finds 850. The others serve the rare requests, and take a twelfth of the time together.
  A method without C2's code still counts its calls, so `seeder/Disuse` now asks those counters. Half of the methods get no call, as all their callers have inlined them.
- **The former sizes forbade too much,** for about a point in each of three comparisons. A callee that had got large code only after its callers was no longer inlined in them.
- **The lab favoured whoever came first.** A twin's first pair was 3 points higher than its last in the first run, and 1.4 in the second, and the first release always had it. We do not know why.

We had suspected the former sizes most, and they gain 3 to 4 points. The counts are not at fault, though they are rounded.

An heir now reaches 98% of its first release's speed, in half of the time, and loses about as much as plain `java`. So inheriting is the default. The quarter of the time is missed: ten of the 52 s are the quiet that a seeder waits for, and its one C2 thread works for over 20.
The usual sweep might win a point back for 13 s more. Nothing but payments was timed.

One chain then ran with today's design and two seeders of one core each, on a busy machine. Its three releases were done after 195, 63 and 81 s, and ran at 98.0, 94.7 and 96.4, by one pair each.

## The steps

| Step | What happens |
| --- | --- |
| Leave | For each method that is in its entries or has had 200 calls, a seeder writes a digest of the bytecode, the size of the code, and all counts, receivers, types of arguments and traps. It adds the statics that it had to hide, and what each method of the heat map had inlined. Classes have the names that they have in claims. |
| Fetch | When its first wait begins, the heir asks a node. If nothing has come by the end of the wait, it has seeded as a first release does. |
| Graft | Once an unchanged method has run, its calls are linked and their usual receivers are initialized, the counts are added to its own. Each must fit a real record of the profile, and a receiver must be a concrete subtype of the call's class. Of an argument it takes only whether that was null or of several classes. No class is loaded or initialized. The method then runs C1's code without profiling. |
| Compile | C2 stays held, but for the heat map's methods, which go by their share of the time for each byte of code. Each waits for all that it had inlined. A changed method needs an eighth of its former calls first, and a rare path is awaited no longer than that. C2 may inline what it had inlined then, and takes every other callee to have its former code already. |
| Sweep | The wait ends once nine tenths of them are compiled. The other unchanged methods follow by their inherited counts. Those that get no call while the rest get 100,000 inline only small methods. New methods wait until the changed ones have their profiles. |

## What each step gained

Single runs of payments on one core of a busy machine, which only steer.

| Step | Effect |
| --- | --- |
| The counts, the heat map's order and the former sizes of code | The hot code had taken 22 s of C2's time by second 55. |
| Hide the statics that the last seeder had to hide; order by share for each byte | 16 s, by second 40. A third of C2's time had gone into compiling again. |
| Grafted methods wait in C1's code without profiling | Two to three times the answers for each CPU-second meanwhile, for 1 s more of C1's time |
| Methods that the last release was never seen to run inline only small ones | The sweep takes 6 s in place of 16, and the pack has 7.5 MB in place of 10.3. On the quiet machine, three chains each: nine tenths at 114 s in place of 154, and a speed of 98.7 in place of 99.8. |
| The sweep's pauses begin at 45% of the cores, and seeders take lukewarm methods at random | Not measured alone. Before, each seeder took the very batch that the other was compiling. |

## Where they are stored

| Option | Verdict |
| --- | --- |
| One build for all of a service's profiles | It needs no search, but is always in use, and would grow for ever. Not built. |
| A build of their own beside each release, as for an AOT cache | Nodes need no change, but nothing says which earlier release has any. Not built. |
| A note of the build, which packs leave out, and one new request | Chosen. Keys, quotas, expiry and revoking apply as they are. Payments' note has 450 KB. |

Counts tell more than code: how often a loop over a setting turns, say. So they are rounded, and sealed with the key that publishes, whose holder can run code in every instance anyway.

## Ageing

An heir's own counts are of its boot and first requests, since its methods soon stop profiling. Halving the inherited ones at each release would therefore lead to a boot's profile, which [is worth 95%](profile-first.md). Dropping a fifth of the methods each time would make nearly every hot compile wait for one.
Neither was built. The counts are handed on five times, and the next seeder takes only the order. That release takes 12 s longer.

## Wrong profiles

C2 guards all that it takes from a profile, with one exception that we know of: it looks a callee up in the tables of a profiled receiver, without asking whether that is a subtype. So `Graft` asks. It also walks the real records, and never writes a cell that says where the next one is.
`heritage/Lies`, in the tests, keeps each method's digest and draws counts, receivers, traps and offsets at random:

```sh
fleetwarm lab fuzz --java --programs 30 \
  "--inherit=java -cp $PWD/hotspot/target/unmarked.jar:$PWD/hotspot/target/test-classes fleetwarm.hotspot.forge.Misleader"
```

In the first version C2 compiled 4,089 methods from such profiles, and 665,315 lines matched plain `java`'s. In the last, 25 programs with 3,611 false profiles and 25 with 3,845 true ones had no fault either. With `Disuse`, nor had 30 programs with 4,178 false ones and 30 with 4,048 true ones.

## What the default needed

| Danger | Cure |
| --- | --- |
| A seeder that divides its work left only the profiles of what it had compiled itself. That may be why a third release with two seeders ran at 93. | It leaves those of all methods with 200 calls. |
| A pod that is stopped before its traffic would leave a boot's profiles to five releases. | It leaves none. |
| A seeder whose clock is ahead hid all later profiles. | A node ranks those from its future last. |
| Nodes of ad5bf258 know no profiles. | None was needed. Against one, payments was seeded, and its instance installed 6,114 entries and answered as plain `java` does. |

Seeders in `lab compare` had once taken 420 s in place of 80, and the storing of profiles was suspected. By our reading the lab was at fault. It vouched once the last fifth of the time had brought under 2% of the compilers' work.
A sweep under full load takes a thirtieth of the time, so a seeder that had not passed after 90 s had to finish its whole sweep at that pace.

## Were 22 seeders too many?

[The last rollout](rollout-that-seeds-itself.md) had twelve by design, and ten that replaced seeders behind a partition of 30 s. By its figures each lost about 60 s more than the mean start, so the ten cost at most 0.75 of the 9.7 s a start. In a next release that halves.
A longer lease would spare them, and leave a cohort whose seeders have really died cold for that much longer. We changed nothing.

## Wrong guesses

- *The wait is what takes long.* It is 24 s of 180. C2's own time and the sweep's pauses are the rest, and the first version, which only skipped the wait, was done after 141 and 154 s in place of 155.
- *An atomic add is the careful way to raise a counter.* On the counters of the methods that it calls itself, it spun for 5 to 10 s.

## Not run

An upgrade of the JDK or of an agent. Much new code was only imitated, by withholding profiles. An heir adds the inherited counts of traps to its own, so a long chain may near C2's limit for those; today's design has not had one.
