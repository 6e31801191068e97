# The right of way for installs

A thread that is busy in the interpreter yields its core while one of ours works there (`install/RightOfWay`). A first design was dropped, on figures that were too noisy to show its gain.

## The first design, with naps

**Problem.** After its first answer, a warm shop on one core took four more seconds to reach full speed. CPU time by thread, each half second, showed why.
The first requests wake eight threads and load the classes of some 5,000 entries. The kernel gave the gate's thread a ninth of the core, so its 0.4 s of installs took 4 s.
The earlier profiles had summed CPU time over a whole start, where this does not show.

| Option | Verdict |
| --- | --- |
| A higher priority for our thread | It takes a privilege that pods lack, and does nothing under a quota that is spread over many cores. |
| A lower one for the service's threads | It cannot be taken back. |
| `sched_yield` in their place | Not built. A fair scheduler still gives our thread no more than its share. |
| Several threads of ours | Not built. The ledger belongs to one thread. |
| Threads nap when the interpreter reports a busy method | Built, as [a patch](patches/right-of-way.patch). A thread that runs only compiled code never gets there. |

Our thread claims the right of way only within one look, once it has waited for a core for 5 ms and for longer than it has run. So nobody naps while there is a core to spare, or for the cache.
A nap ends for a safepoint. A thread that has napped ten times goes on, and ends the claim if ours has taken no step meanwhile: it may hold a lock that ours needs.

**Result.** We expected to save over a second, and one pair of starts seemed to show that. [Alternating starts](shortening-a-start.md) showed nothing: shop had its 10,000th answer after 21.7 s with it and 21.4 s without.
Profiles told why. Without it, the eight threads spend only 0.47 to 0.56 s in the interpreter up to the 6,000th answer, so little was to be won. The rest of those seconds goes to loading and linking classes, and to compiled code that runs for the first time.

It also has a cost, which [a model's review](reviews/right-of-way-and-stopgaps.md) found: beside threads that spin in compiled code, a nap wins our thread nothing, and doubled the slowest round of a thread that napped.

## The second, with yields

**Problem.** A log of each routine's arrival, first use and install showed that payments' hottest JDK methods came after 0.5 s, and went in after 1.0 s. The agent's work had a quarter of the core, beside the service, C1 and the pack's reader. So the boot ran on in the interpreter, and had 300 methods compiled that were about to be replaced. That work takes the one core either way, and only its order is open.

The figures are CPU time in ms up to the 8,000th answer, [with the variants at once on one core](a-warm-starts-remainder.md#method). They are means of three starts.

| Variant, with the brake on from the agent's start | All threads | The service | C1 and C2 |
| --- | --- | --- | --- |
| No priority | 4,272; 3,890; 5,549; 5,173 | 2,506; 2,267; 3,231; 3,075 | 437; 447; 594; 588 |
| The bound: the service at `nice` 15 | 4,017; 3,672; 5,284; - | 2,297; 2,049; 3,004; - | 386; 400; 520; - |
| One yield a report, while the brake is on or the pack is awaited | -; -; 5,394; - | -; -; 3,095; - | -; -; 557; - |
| One yield, only while the gate's thread is at work | -; -; -; 5,078 | -; -; -; 2,971 | -; -; -; 565 |
| That, and from the agent's start until the pack is in | -; -; -; 5,015 | -; -; -; 2,915 | -; -; -; 541 |

Each of the four places in a cell is one run. In later runs, eight yields reached the bound, four gave 30 less than one, and the early brake was worth only 20 to 40 more, so it [stays out](a-small-services-start.md).

**Decision.** Up to four yields at each report of the interpreter, and only on a core where one of our threads hashes the build, sets hooks or installs. A nap would leave a core idle, and needs rules for its end. A yield costs a system call if nothing else can run. The test of the core keeps a thread from giving its turn to strangers while ours runs elsewhere.

| Before and after | All threads | The first answer, by the clock |
| --- | --- | --- |
| Payments, three pairs | 3,528 and 3,347 | 9% sooner |
| Payments, alone, twelve starts each in turn | 3,558 and 3,208 | 2,377 and 2,045 |
| Payments on JDK 21, six pairs | 4,130 and 3,948 | 6% sooner |
| Payments with G1 on one core, three pairs | 3,910 and 3,620 | 8% sooner |
| Shop up to its 4,000th answer, three pairs, with the trial's version | 13,473 and 12,966 | Its port opens 6% sooner |
| Payments on two cores, alone, up to the 4,000th answer, ten starts each | 3,052 and 3,065 | 1,570 and 1,604, within the noise |

The rows for JDK 21 and G1 have the small changes of the same day too. A short start with a cache that dies after 3 MB answered after 1,005 ms without the yields and 1,030 with them, in medians of twelve starts that range over 300. So we saw no harm there, and could have missed 50 ms.

**Costs and limits.** About 20 more of 6,400 installs are lost, as code runs earlier in the boot. Beside threads that spin in compiled code, a yield goes to them as well, so the review's finding holds in part: a thread that interprets gets less than its share for as long as we work. All figures are from Linux 7.3. An older scheduler may give a yielding thread its turn back sooner, and then gains less, which we did not measure. Under a quota that is spread over many cores, nobody yields and nothing changes.

**A wrong guess.** We thought that the longer brake was the gain to be had, and nearly weakened a promise for it.

**Later.** Hashing the build lost its right of way, since [it can wait for a disk](bugs/slow-root-starves-a-start.md). The figures above still had it.
