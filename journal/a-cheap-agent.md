# What the agent costs a start

**Problem.** The agent's threads took 0.9 CPU-seconds of a start of payments and 2.9 of shop's, and entries for lukewarm methods then made the packs half as large again.

All figures are from one core of a heavily loaded AMD EPYC machine, with Temurin 25.0.3 and the serial collector. Its speed drifts by 15% within a minute, which hid every change at first.
So two starts run **at once on one core**, on the same requests, and we compare their CPU time by thread. The service's own time then agrees within 1%. Such a start takes twice as long by the clock,
which overstates all that the agent does by the clock. Profiles are async-profiler's, of starts that had a core to themselves.

## Where the time went

In ms, at 521975d5.

| | Payments, 4,200 entries | Shop, 12,000 entries | Floor for shop |
| --- | --- | --- | --- |
| Looking at every awaited class and method | 130 | 760 | 0 |
| Checking waiting claims again, and searching for loaders | 65 | 320 | 0 |
| First checks of claims | 185 | 440 | 100: reading 34,000 classes and methods once, and SHA-256 |
| Installs | 125 | 410 | 145: the VM's own steps |
| Receiving, decrypting, inflating and filing the pack | 150 | 430 | 260: zlib gives 68 MB at 350 MB/s |
| Finding methods by name | 40 | 85 | 20 |
| The fingerprint | 50 | 60 | 35: SHA-256 of the jar |
| Loading our classes, waking, and the rest | 200 | 420 | 40 |
| All | 950 | 2,930 | 600 |

The floor is an estimate from the native parts of the same profile. C1 took about 200 ms more for our own 600 methods. Nearly all of the Java time is misses of the processor's cache,
as the service has emptied it between two looks.

## Changes

| Change | Effect | Kept |
| --- | --- | --- |
| Hooks note links, first calls and dropped code in a table of times, and a look tests only rows whose slot is recent | Looks: payments 133 to 34 ms | Yes |
| Our own methods get C1's code from a hook on the interpreter's reports, in place of a lookout on 3,000 of them | 60 ms on payments and 130 on shop, of which the looks are most | Yes |
| The same at the JVM's own thresholds, which the brake raises to 2,000 calls | 150 ms more in the interpreter, 50 less in C1 | No |
| The same at 384 calls in place of 128 | No difference | No |
| Every event ends a pause within 8 ms | The gate's thread 90 ms dearer, and the service no faster | No |
| Looks 12 or 30 ms apart at first, in place of 4 (three starts to a core) | The gate's thread 641, 613, 577 ms; the service the same | 10 ms, and 30 after an event |
| Claims that have failed six checks are checked at most every 200 ms; all rows are tested every 2 s in place of 0.5 | Shop's gate 2,436 to 2,101 ms; its C2 1,293 to 1,409, which may be chance | Yes |
| One buffer for all digests | 42 of our 125 MB of garbage; 13 ms of the gate's and 16 of the collector's | Yes |
| A service that idles after its boot keeps the pack | With 24 s between boot and traffic, payments' client took 177 ms in place of 932, and made no 1,900 single fetches | Yes |
| An install after 20 or 100 calls in place of 2 | The service 5% and 14% dearer with the larger pack. With the smaller one, losses fell from 344 to 232 and 127. | No |
| An install after the first call | No difference | No |

**Together.** One version with the events, the longer pauses and the slower checks switched off and on, in six pairs of shop with 15,000 entries: the gate's thread took 2,789 and 1,907 ms, and the whole start
21.1 and 20.3 s. The service, C1 and C2 differed by 1.5% or less. So shop's agent, at 2.5 s, is still about four times its floor. Payments' takes 1.1 s for 6,500 entries, in both shapes.

**A table, not a queue.** A queue of events would hold pointers to methods that may be unloaded, and could overflow. A slot holds only a time. The hook writes it again if a look began meanwhile, so none is missed.
The sweep is for the few ways to a first call that have no hook. In a JVM whose functions are laid out otherwise, every look is a sweep, as before.

**Waking.** The pause grew to 2 s in an idle service, and the first requests then ran that long without code. Now the first event after a long pause calls the VM's own `unpark`.
A class that was first used after 12 s of idling got its code in 21 to 82 ms.

## Wrong guesses

- We expected quicker installs to pay. They do not: nothing between 4 and 30 ms shows in the service's time, so larger batches win.
- We expected the sum to show in a whole start. With the first two rows and the longer pauses, payments' gate went from 751 to 579 ms and shop's from 2,438 to 2,150. But C2 took 65 and 260 ms more in those runs,
  whose later version also had other changes, and the whole starts differed by 1% or less. The comparison within one version, above, shows no cost in C2.
- More frequent searches for loaders kept more labels of dead ones, and `faults/agent/labels-of-dead-loaders-pile-up` failed. The search now slows down by the bytes that it keeps.

## What users feel

Payments at 1,000 requests a second for a minute, beginning 5 s after its first answer. A latency counts from when the request was due. Each figure is one start, and all gave the same answers.
The newer version has the seeder's new profiles and lukewarm entries too, so this is not the agent's gain alone.

| | First answer, s | p99, ms | Slowest, ms |
| --- | --- | --- | --- |
| One core: plain `java` | 2.24, 2.72 | 5,043, 3,592 | 5,099, 3,644 |
| 521975d5 | 2.18, 2.39 | 421, 209 | 674, 556 |
| Now | 1.96, 2.18 | 133, 17 | 509, 404 |
| Two cores and G1: plain `java` | 1.17 | 2,033 | 2,088 |
| Now | 1.18 | 11 | 356 |

On two cores the first answer comes no sooner, as the boot is one thread that loads classes. Of that start's CPU time, the service spends 1.9 s in the VM and the kernel and 0.5 s in the interpreter,
and the agent takes 1.1 s. Shop was not timed like this.

## Not built

| Idea | Why |
| --- | --- |
| Inflate only what is wanted | About 95% of the entries go in. |
| Order the pack by first use | The whole pack is there after a fifth of payments' boot and a ninth of shop's. |
| One lock round for many installs | Locks do not show in the profile. The VM's 12 µs an install are mostly the check of dependencies and the relocations. |
| Shared code for the agent's own methods | A seeder runs none of the receiver's, so it has no profile of them. The first installs would run in the interpreter anyway, at about the cost of C1's compiles. |
| Hash the roots in `prepare` | It saves 50 to 60 ms. A start could notice a changed jar only by reading it: an image keeps neither inodes nor times of change, and reproducible ones have equal sizes and times. |
| No verification of our classes | About 15 ms. The verifier also loads each class that a handler catches, without which a full heap would pass our handlers by. |
| The brake from a node's first answer on | Before any code arrives, payments' compilers take about 300 ms. But nobody knows yet that there is a pack, and a cold start must keep its thresholds. |

**What is left** is flat: no method of ours has more than 3% of the agent's time. Inflating is the largest single part, and a faster codec would make the pack larger.
