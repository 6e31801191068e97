# The host's JIT compilers

## The problem

The first whole run of Lanternpay on one core served 12,000 requests a second after 45 s. Thread times showed why: the
host's C2 compiler had taken 16 s of them, more than our own optimizer. In a warm start it was still the largest part.
Guest code never reaches the host's compilers, so their options can be chosen for one known program.

All figures are CPU ms from `/proc`, on a machine under heavy load from other work (load average 40 to 100 on 32 cores).
Times to serve 100,000 requests varied by a third between runs, so we decided by CPU times and medians of 4 to 6 runs.

## Timeline of a warm start at `baseline`

| Part | CPU ms |
| --- | --- |
| C2 | 1,230 |
| Guest thread: jar, fingerprint, loading, initializers, validation, linking, first requests | 1,250 |
| C1 | 545 |
| Garbage collection | 405 |
| Fetch, unseal, inflate, index | 380 |
| Launcher and JVM | 80 |

C2 compiled the executor's loop three times and once more on the stack, and the interpreter's loop three times in all.
Each time a guest had reached an opcode that C2 had bet would never come.

## Options

| Option | C2 | C1 | Verdict |
| --- | --- | --- | --- |
| Defaults, cache-free, 45 s | 16,160 | 720 | |
| Less inlining, cache-free, 45 s | 2,640 | 580 | Kept. It is in `baseline`. |
| `baseline` options, warm | 1,220 | 440 | |
| High C2 thresholds, fewer loop passes, no switch profile, no traps | 420 | 330 | Kept, but for the traps. |
| The same with less C1 inlining | 440 | 255 | Kept. |
| The interpreter's loop held back from C2 | -80 | | Kept. A warm start hardly interprets. |
| The executor's loop compiled early, in the foreground | +140 | | Dropped. With a thin profile it is compiled again. |
| No uncommon traps (`PerMethodTrapLimit=0`) | -20 to -30 | -20 | Dropped. The interpreter's kernels ran a fifth slower, and so did Lanternpay. |
| Inlining small methods even for opcodes that have not run (`MaxTrivialSize=28`) | | | Dropped. It takes the last calls out of the inner loops, yet the kernels ran a sixth slower. |
| A tenth of the thresholds for the methods that every request runs | 0 | -20 | Kept. The first 250,000 requests took a median of 2.9 s against 3.6 s. A lower threshold for all methods gained as much and cost C2 70 ms more. |
| Promoting survivors at once | | | Kept: 40 ms less in the collector. |
| No branch profiles | +400 | | Dropped. |
| C1 only | 0 | 235 | Dropped, though it reaches its own full speed soonest. That speed was about a quarter lower, and it would slow the baseline too. |
| Transparent huge pages | | | Dropped. We expected fewer page faults, and got 250 ms more in the collector: on these virtual machines a fresh huge page is slow to touch. |
| A young generation of 8, 24 or 96 MB | | | No difference in time, since the 72 MB that a start keeps are copied once in any case. 24 MB is 70 MB less resident than 96. |

SHA-256 and AES-GCM only get the processor's instructions from C2, so their three callers are compiled at once.

## Timeline now

| Part | CPU ms |
| --- | --- |
| Guest thread until full speed, less the requests served: inflating the jar (85), 53,000 initializations, validation, linking | about 550 |
| C2 | 350 |
| C1 | 220 |
| Garbage collection | 180 |
| Fingerprint, fetch, unseal, inflate, index | 150 |
| Launcher and JVM | 50 |

No method but the executor's own loop has more than 2% of the profile. Half of what is left is the host compiling and
collecting, which the floor pays too. A JDK that can store compiled host code would remove most of it; Java 17 cannot.

## Still open: a small service can start worse when warm

Small Tidegauge has 95 ms of compiling to save. In three pairs of starts the warm one lost 0.74, 1.28 and 1.35 s, and the
cache-free one 0.79, 0.92 and 0.91 s. Fetching costs about what it saves. The two bad starts also had 115 ms more of C2, which is
about one more compile of the executor's loop, and ran at half speed meanwhile. Our guess is that with code arriving all at once the
loop is compiled before it has seen every kind of branch. Running each opcode once at start-up is the thing to try.
