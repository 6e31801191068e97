# What is left of the agent's time in a start

**Problem.** The agent's threads took 3.4 s of shop's start on a busy Intel machine. The goal was half of that, and the aim 1 s. **We got to 77%**, and the rest is flat.

All figures are CPU time in ms, on one core of a busy Intel virtual machine, with Temurin 25.0.3 and the serial collector. Both versions took the entries of one seeder, and gave plain `java`'s answers.
Shop was timed up to its 8,000th answer, and payments up to its 20,000th. The machine drifts by a fifth, so a *pair* is [two starts at once on one core](a-cheap-agent.md).

| The agent's threads | Before | After |
| --- | --- | --- |
| Shop, alone, in turn | 2,397, 2,164, 2,087 | 1,731, 1,686, 1,813 |
| Shop, in pairs | 2,468, 2,729 | 1,940, 2,147 |
| Payments, in pairs | 1,083, 980, 1,255, 983 | 924, 817, 1,057, 850 |

In the pairs, the whole start took 470 and 620 less for shop, and 170 to 275 less for payments.

## The changes

| Change | Gain in shop's pairs |
| --- | --- |
| C1 compiles our own stores again. [The tripwire on `Unsafe`](compiled-stores.md) had made a native call of each. | 280 to 390, with the next two rows. The profile had 370 here, but the profiler makes native calls dearer. |
| Short copies and a hash's words pass by the JDK's checks and buffers. The misses on the way to a class's methods overlap. | Not timed alone |
| Each kind of event has its own slots, and long tables are swept less often. | Not timed alone. In the profile, looks for losses fell from 74 to 20. |
| A claim that lacks a class wakes when the class's loader lists it. A look no longer goes over all waiting routines, and seldom searches for loaders once all are known. | 190, in one pair |
| Looks are 1.5 µs apart for each routine, from 10 up to 30 ms. | 100 and 110, with 2 µs |

**A list, not a hook.** Of 3,476 waits in one start, 3,103 were for a class's shape. A hook on definitions would need a call site in each JDK's description. But each loader except the boot loader keeps a list of its classes, which a look reads on from where it stopped.
A class joins that list just before the VM can find it. So a claim that wakes too early polls from then on, and a sweep each 2 s covers the rest.

## What is left of shop's

| Part | ms, from profiles |
| --- | --- |
| First checks of 48,000 claims | 500 |
| 15,000 installs, a third of it in the VM | 350 |
| Inflating 67 MB | 310 |
| Finding methods, and looks | 270 |
| Receiving, decrypting and filing the pack; the fingerprint | 290 |

Much of the Java time is single loads that miss the processor's cache. No method of ours has more than 4% of the whole.

## Not built

| Idea | Why |
| --- | --- |
| A pack that is read in place, and inflated only where it is wanted | Shop installs 15,001 of 15,360 entries. The copy that this would spare takes about 60. |
| Another level or strategy of deflate | For a third of the pack, levels 1, 4, 6 and 9 inflate in 103, 94, 87 and 85, the filtered strategy in 92, and Huffman codes alone in 161. |
| LZ4 | We estimate 250 less, for 40% more bytes on the nodes' links, and two forms of each pack while older clients run. |
| An inflater of our own | We estimate 130 less, for a parser that a library already has. |
| Installs at the first call | It would spare the tests of methods that have been called once, about 60. It would also change when shared code first runs, for every service. |

**Wrong guesses.** We expected the first three rows to gain twice as much, by the profile. And we took the pack's form for the lever, but almost nothing in it goes unused.
