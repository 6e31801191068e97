# Keeping outside values out of entries

**Problem.** Every primitive static was folded and claimed. `inspect` on a small signing service printed its key (two
longs), its PIN, and a token's hash, length and first character. The same folding made a shard number cost one instance
a cold start, until the optimizer had learned from refused entries which static to leave alone.

Folding no static at all is safe, but Lanternpay's speed rests on 53,000 that come from the build. So the runtime has to
tell the two sorts apart, in a warm start too, where initializers call cached code.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
| --- | --- |
| A taint bit on every slot, field and element | It touches every instruction and native in both tiers. It also misses a parser that branches on each digit, which is how secrets are parsed. |
| Analysing the initializers' bytecode | Whether `Settings.of(name)` yields a default or a given value is not in the bytecode. |
| Running initializers again in a twin without settings, and folding what agrees | A claim would then say that a value equals its default, which for a key held as flags is the key. It also doubles large tables. |
| **One bit for the running code** | Chosen: see `Provenance`. It errs only towards private, and costs ordinary code one test at a call and at a read of a static. |

The hard part is the heap. An initializer may read a table that a request has filled. Marking objects would be the first
option again, so an object is trusted only until exposed code next runs. That keeps `SETTINGS.number(...)` and
`Size.values().length` public. It makes private whatever is read from a configuration object that another class made
earlier, even a default; `--public CLASS` is the way out.

The compile thread can race with the store that ends a flag's life as a constant, and would then put the stored value
into a claim. So the optimizer reads a second copy of the value, which only clean code writes.

## What it costs

Full Lanternpay, `fleetwarm lab bench --warm-starts 2 --warm-seconds 6 --most-seconds 35`, with `--launcher` adding the
settings. Old is c7b88c2, and new is that with 411ab90 and adeadc8. Three alternating rounds, the five rows at once on five
cores each of an otherwise idle 32-core AMD EPYC. A given policy has `-DFeeSchedule1=none:0`, which changes no value.

| Given | | Warm requests a second, thousands: median (range) | First warm start loses, s | Second, s |
| --- | --- | --- | --- | --- |
| One shard number for all | old | 201 (183 to 207) | 2.02, 2.09, 2.20 | 1.54, 1.36, 1.41 |
| | new | 202 (177 to 216) | 2.00, 1.94, 1.86 | 1.42, 1.44, 1.76 |
| A shard number each | old | 212 (202 to 220) | 7.61, 6.19, 7.07 | 1.66, 1.39, 1.98 |
| | new | 201 (186 to 216) | 2.72, 1.82, 2.48 | 1.52, 1.40, 1.54 |
| 48 of the 492 hot policies | old | 208 (178 to 232) | 2.21, 1.92, 1.84 | 2.01, 1.56, 1.55 |
| | new | 64 (59 to 71) | 3.91, 2.88, 3.05 | 2.78, 2.75, 2.82 |
| All 492 | old | 206 (191 to 229) | 2.73, 1.79, 2.59 | 1.78, 1.56, 1.61 |
| | new | 8.5 (6.7 to 9.0) | 4.84, 3.26, 3.34 | 2.90, 3.80, 2.92 |
| | new, `--public '*'` | 202 (190 to 213) | 1.74, 2.18, 2.48 | 1.45, 1.63, 1.74 |

Lost capacity is counted against the same row's cache-free speed, so the two slow rows are flattered. Their canaries were
cut off at 35 s and may not have been done.

A few private statics cost nothing that can be measured, and the round of converging is gone. Thousands cost a factor of
24, as Lanternpay does little but add up settings. Two ways to win that back without `--public` are untried. Folding at
link time would ship 4,000 operations a routine. Compiling a folded copy that is never published would bring back a cold
start's compiles in every instance.

## What remains

A canary without the setting publishes its folded default, and the first instance that is given one compiles for the
rest. Treating absent settings as private would end that, and make the slowest row above the usual one.

**Wrong guess.** I took the test of 21 leaks to cover cached code called from an initializer. Removing that check failed
nothing, since the routine that the initializer called had no code of its own. Two cases now do fail without it.
