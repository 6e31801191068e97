# A pack that the service's heap does not notice

## The problem

On the stock JVM 29 to 69 MB of the service's heap stayed ours, so a service that fitted under `java` could die of
`OutOfMemoryError`. The gate is 4 MB and the target 1 MB, for packs of up to 25,000 routines and 100,000 claims. That is 40 bytes a
routine with nothing for claims, so smaller objects could not do it. The heap held:

- each entry's bytes, and the catalog of claims;
- a slot, a candidate, a ticket and a name for each routine, wanted or not;
- a decoded claim and a cell for each claim, and an object for each part;
- in the client, a boxed number for each variant that it had delivered.

An install also went back and forth between `Gate`, `Slot` and `Candidate`, which wrote each other's fields.

## What was built (2850ea5)

| Piece | Design |
| --- | --- |
| `Memory` | Two things: blocks known by an int, and growing arrays of ints. On the heap both are plain arrays, read without a copy. |
| `NativeMemory` | Blocks lie one behind the other in mappings of 1 MB. A handle is a mapping and an offset, so the heap holds no table. |
| `Routines`, `Stock` | Six words for a routine and ten for an entry. They are all that there is of a routine that is unwanted or at rest. |
| `Gate` | One for each wanted routine. It alone has the candidates, whose fields are private to it. `Slot` keeps the turn and the draft. |
| `Book` | A claim that holds and watches nothing is a byte, and so is a part of such claims. It is decoded again if somebody asks for it. |
| `Ledger.ofLastingClaims` | Checks stop at a ticket's first claim that does not hold, and go on from there when it does. |
| `Keeper` | The client lends entries out of one reused buffer, and remembers no variant, since `Stock` does. |
| `Spool` | A seeder's publishes are encoded into `Memory` at once. The client sees 1,024 at a time, and reads one batch's bytes. |

## Measured

A throwaway program published a made-up pack to one real node and booted from it, in a new JDK 25 with the serial collector. Claims
were about 100 bytes, 100,000 in all, with a check that does nothing. Code was 1 to 6 kB, and 300 kB in every 500th entry. Heap is
what a full collection left, less what it left before the client started; an empty pack leaves 0.8 MB of that, mostly the JDK's
classes and cryptography. `LargePackTest` keeps a smaller form of this. The machine was busy with other work, so CPU times are rough.

| 25,000 routines, 107 MB, all installed | d6c36f9 | Now |
| --- | --- | --- |
| Live heap | 144 MB | 1.3 to 1.6 MB |
| After `shrinkTo(0)` | 44 MB | The same |
| Resident, before and after `shrinkTo(0)` | 505, 504 MB at `-Xmx2g` | 173, 75 MB at `-Xmx8m`; 52 MB with an empty pack |
| Boots in | | `-Xmx4m`, the least that was tried |

| 10,000 routines, 42 MB, C1 only, one core, medians of three | d6c36f9 | Now |
| --- | --- | --- |
| Live heap, none wanted | 61 MB | 0.83 MB |
| Live heap, all installed | 70 MB | 1.3 MB |
| The gate's thread, filing only (39 ms with an empty pack) | 68 ms | 77 ms |
| The gate's thread, with checks and installs | 158 ms | 159 ms |

So filing costs about 4 µs an entry, and its ten new claims and the install 8 µs more. In a profile of the larger pack, unsealing and
inflating were two thirds of the samples, and no method of filing or checking had 3%. Of the 0.5 MB that installs add, 0.1 MB are the
ledger's bytes, up to 0.1 MB the array of slots, and 0.2 MB or more are reports that leave after 3 s.

The pieces were built together, and only some can be told apart: of the old 70 MB, 40 were entries' bytes, 17 the catalog and the client's tables,
and 13 the ledger, slots and tickets.

A seeder with `-Xmx24m` published 25,000 entries in 2.5 s, far faster than C2 makes them, and all were saved after 14 s. Its live heap was
5.9 MB with a batch in flight, and 1.7 to 2.8 MB afterwards. With the cache away it was 1.3 MB. Unsaved publishes hold their claims in
full, which took resident memory to 412 MB in that burst.

### What it costs the small runtime

JDK 17, on the heap, with 10,000 entries whose claims all watch a fact. Medians of 14 new JVMs, in ms of the thread's CPU:

| | Before | After |
| --- | --- | --- |
| Starting | 6.5 | 7.8 |
| Delivering, on the client's thread, which no longer copies or remembers an entry before this | 6.3 | 13.6 |
| Filing | 17.4 | 21.1 |
| Wanting | 7.5 | 14.1 |
| Checking and installing | 45.0 | 46.9 |

That is 1.2 µs more for a routine on the guest's thread, or about 7 ms in a start that installs 3,900. It comes from encoding and
hashing names as bytes, and from words behind an interface. Through a real node and on one core the whole process took 1,090 against
1,110 ms, and in a second series 1,060 against 1,150. A second form of the tables for the heap would win it back, at the price of all
of this logic twice.

Real entries name many more parts. With 4,000 entries of 64 parts, checking and installing took 38.4 ms against 36.2 before. Counting a
ticket's claims as it joins its parts, and not in a second pass, made that 37.4 against 42.4, and all steps on the guest's thread 69 ms against 66.

## Choices

- **Giving memory back.** glibc keeps what it frees from its heap, and raises its threshold for mappings to the size of each one
  that is freed, up to 32 MB. `Mapping` asks for 33 MB and shrinks that, so it needs nothing but `Unsafe`. Survivors would pin
  their mappings, so `Stock` moves them together after a shrink.
- **Lazy checks are a mode.** The small runtime learns from false claims behind a waiting one which values not to fold, and a seeder
  there asks whether an entry can still hold. So its ledger checks them all, as before.
- **Only final code may rest.** `rest()` refuses while any claim of the ticket watches a fact, so no runtime can lose a watch by mistake.
- **An entry that is refused for a claim loses its bytes,** and is fetched again after a restart. Keeping them would cost the small
  runtime heap for a restart that it never makes.
- **The catalog stays,** with the names: most of the 20 MB that remain of the largest pack. The feed refers to earlier claims by their
  place in the chain, so without the catalog each later entry would have to be fetched by itself.
- **A full spool drops, and says so.** `Sharing` never waits, and the compile that a seeder taps cannot be held up. The seeder can
  ask for room first.

## What did not help

- Taking the lock out of reads on the heap changed no figure. It stays because it is simpler.
- Scanning a name for `?` before the test for unpaired surrogates, to spare a decode: 14.1 ms for wanting either way. Removed.
- `lab bench` on a machine with a load of 60 to 100 cannot see differences of this size. Warm starts lost 2.9 s before and 3.6 s
  after, and with the two cores swapped 3.6 and 2.7 s. Validation was 12 ms longer in both (85 to 97, and 97 to 109).

## Why the herd's simulation runs for 70 s

It ran for 30 s until d9532e6 moved the refining of early code from 4 s plus up to 24 to 20 s plus up to 60. After 30 s, with 800 instances:

| Refining starts, and is spread over | Flows with a full profile (95% needed) | Lost, s | Entries published |
| --- | --- | --- | --- |
| 20 s, 60 s (today) | 46% | 2.78 | 1,346 |
| 12 s, 24 s | 96% | 2.87 | 1,501 |
| 4 s, 24 s | 98% | 2.88 | 1,514 |
| 20 s, 8 s | 98% | 2.90 | 1,520 |

Each setting that meets 30 s loses 3 to 4% more in the start. It buys nothing there, since [early code runs as fast](turns-in-a-crowd.md#the-code-was-the-problem)
as a canary's, and with real instances early refining meant 45% more installs. So the product and the 70 s stay. The test's other
limits are on sums, which 70 s makes no easier.
