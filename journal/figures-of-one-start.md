# Earlier figures of one start

Each section names its commit, and its commands are those of that commit. [The manual](../docs/figures.md) has the current figures.

## The stock JVM, on Graal's code

In its first minute a warm instance serves 1.8 to 7 times the requests of plain `java`. But shared code runs at only 77 to 95%
of C2's speed, and stays. So the Spring Boot service loses 6.4 times less capacity, while the other two never reach full speed,
and plain `java` overtakes them after two to six minutes.

`lab/src/test/sh/bench-samples.sh DIR 1 3 --most-seconds 420`, at 5110e1d: one core, the serial collector, `-Xmx512m`, Temurin 25.
Twelve benchmarks ran at once, each on its own core of an otherwise idle 32-core AMD EPYC virtual machine. Times and speeds
are corrected for drift. Every answer matched plain `java`'s. A single figure is the median of three runs.

| | Start | `payments` | `documents` | `shop` |
| --- | --- | --- | --- | --- |
| Lost capacity, s | Plain | 34.6, 33.0, 36.9 | 51.5, 54.0, 56.7 | 208, 207, 225 |
| | AOT cache | 39.6, 41.1, 40.1 | 76.3, 66.3, 79.4 | did not finish |
| | Warm | infinite | infinite | 32.6, 19.9, 32.6 |
| The same by its own steady speed, which forgives slow code | Warm | 6.9, 8.9, 7.3 | 6.4, 7.1, 5.9 | 24.4, 18.1, 23.3 |
| Steady speed, % of plain | AOT cache | 93.5, 92.6, 90.5 | 91.8, 101, 96.6 | |
| | Warm | 77.5, 78.4, 77.1 | 84.9, 79.3, 85.0 | 91.9, 94.7, 94.9 |
| Thousands of requests in the first 60 s | Plain; AOT; warm | 169; 159; 306 | 67; 59; 228 | 9; -; 60 |
| First answer, s | Plain; AOT; warm | 4.4; 2.8; 4.6 | 1.5; 0.9; 2.4 | 19.6; -; 13.5 |
| C2's CPU, s | Plain; warm | 20.9; 2.8 | 39.6; 2.5 | 59.0; 7.9 |
| Validation CPU, s | Warm | 1.9 | 1.3 | 3.7 |
| Peak resident, MB | Plain; warm | 317; 347 | 331; 351 | 505; 569 |
| Seeding on four cores, s; entries | One run | 65; 5,255 | 81; 7,198 | 156; 11,296 |

| What | Gate | Target | `payments` | `documents` | `shop` | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Lost capacity against plain | 4x less | 10x | infinite | infinite | 6.4x | gate reached on `shop` only; target missed |
| The same against the AOT cache | 3x less | 8x | infinite | infinite | not measured | missed |
| Requests in ten minutes, of plain's (projected) | more | | 81% | 92% | 139% | reached on `shop` only, against plain |
| Steady speed | 97% | 100% | 78% | 85% | 95% | missed |
| C2's CPU, of plain's | 20% | 5% | 13% | 6% | 13% | gate reached; target missed |
| Validation CPU against plain's C2 | 20x less | 60x | 11x | 29x | 16x | gate reached on `documents` at best; target missed |
| Peak resident, of plain's | 115% | 100% | 109% | 106% | 113% | gate reached; target missed |
| Seeding | ten minutes | plain's warm-up | 65 s | 81 s | 156 s | gate reached; target shown for `shop` only |

Ten minutes and the moment of overtaking are worked out from the loss and the steady speed, and were not run. Warm runs end
once their compilers are idle, so their C2 time and memory cover fewer seconds than plain's. The validation row takes the statistic
`validation_cpu_ms` against all of C2's time, so it leaves out the polling of methods.

Single runs on a busy machine add this:

- **Full Lanternpay misses its target of 20x.** Plain `java` lost 364 s, and took 739 s to settle. The seeder reported that it was done
  after 61 s. A warm start then stayed at 26% of full speed for the 120 s of its run, with C1 busy for 15 s. Its settings are private, so nothing folds, and its rare flows seem to be missing from the pack.
- On `shop` the AOT cache lost 122 s against plain's 141 s on one core, and 22 s against 26 s on four cores with G1. It ran the fat
  jar as it is, and may do better on an extracted one.

Warm starts on four cores or with G1 have no figures at this commit, and latency has none at all.

## The small runtime

A warm start of full Lanternpay loses 1.9 s of capacity, and a cache-free one 13.7 s. On services of 50 to 100 hot routines the
cache gains nothing, and on one of them it loses.

All runs gave an instance one core of a 32-core AMD EPYC virtual machine, with OpenJDK 17.0.15. Nothing ran there but
these benchmarks: three at once for commit bae4cea and six at once for c120dfe, each on its own cores, under one shared L3
cache. Every answer was checked against the stock JVM, and none was wrong. Starts of one kind differ by up to a factor of two,
so each run is listed. Of an even number of runs, the median is the upper middle one.

The optimizer needs 12 s for Lanternpay at c120dfe and 7 s at bae4cea, so do not compare cache-free figures across the two.


On full Lanternpay, unless a row names something else.

| What | Target | Measured | Verdict |
| --- | --- | --- | --- |
| [Lost capacity](#full-lanternpay) against cache-free | 20x less | 7.1x | missed |
| The same against the floor | within 1.25x | 1.57x | missed |
| The same against [JDK 25](#other-baselines) with its AOT cache | a quarter | that JDK was still compiling when its runs ended | not shown |
| Validation CPU | 150 ms | 77 ms | reached |
| The same against compiling | 100x less | 92x | missed |
| The same where routines share no parts ([Tidegauge](#other-services-and-sizes)) | 20x less | 17x | missed |
| [3,000 x 4,000 made-up claims](#validation-by-size) | 150 ms | 111 ms; 181 ms if all must wait | missed when they wait |
| Hot routines from the cache | 99% | 99.8%, but down to 97.3% with other canaries | not reliably reached |
| The same with [its own shard number](#unequal-instances), from the first instance | 99% | not counted; that instance loses 2.5 s | not shown |
| [500 MB of unused jars](#the-launch) | 0.2 s and 10 MB | 0.14 s, and no more memory, once prepared | reached after `prepare -cp` |
| Steady speed on cached code | 97% | 103.5% | reached; missed on small Tidegauge |
| Boot pack | 5 MB | 2.0 MB | reached |
| Peak resident | 256 MB | 164 MB warm, 242 MB cache-free | reached |
| A warm start is never worse than a cache-free one | | worse on small Tidegauge, and in some [latency](#latency) runs | missed |
| [Interpreter](#the-tiers) against `java -Xint` | within 3x | 2.6x | reached as a mean; 3 of 6 kernels miss |
| Optimized code against the interpreter | 8x | 56x | reached |
| The same on plain loops and calls | 2.5x | 4.8x, and 3.2x at worst | reached |

### Full Lanternpay

`fleetwarm lab bench --floor --repeats 3 --warm-starts 2`, at bae4cea.

| Medians | Cache-free | Warm | Floor | Floor, with waits |
| --- | --- | --- | --- | --- |
| Lost capacity, s | 13.69 | 1.94 | 1.23 | 1.41 |
| Each run, in order | 14.23, 13.69, 12.27 | 2.38, 1.54, 1.94, 1.81, 2.03, 1.40 | 1.22, 1.11, 0.90, 1.53, 1.23, 1.52 | 1.41, 1.12, 1.65, 1.10, 1.43, 1.30 |
| Time to full speed, s | 17.14 | 3.21 | 1.92 | 2.40 |
| First answer, s | 0.30 | 0.43 | 0.24 | 0.33 |
| Steady requests a second | 206,529 | 223,956 | 221,745 | 220,755 |
| The same side by side, % | 100 | 103.5 | 104.9 | 101.5 |
| Routines compiled locally | 6,600 | 9 | 11 | 86 |
| Routines installed from the pack | | 3,869 | 3,855 | 3,789 |
| Compile CPU, ms | 7,115 | 12 | 20 | 41 |
| Validation CPU, ms | | 77 | | |
| Claims covered; distinct | | 12,858,452; 55,537 | | |
| Pack, bytes | | 2,016,081 | | |
| Peak resident, MB | 242 | 164 | 137 | 140 |

One more `fleetwarm lab bench` at 7168b6b, on a machine that was also running the test suite and fault tests, gave 18.6 s
cache-free and 3.46, 2.71 and 2.18 s warm: 6.9x. Validation took 125 ms, and 98.0% of the routines came from the cache.

Even the floor loses only 11 times less than the cache-free start, so a better cache alone cannot reach 20x. About half
of a warm start is the host JVM compiling the runtime and collecting garbage; see [the timeline](host-jit.md).

The share of routines from the cache varies with the canary. In three benchmarks at c120dfe it was 97.3%, 97.9% and 99.6%.

### Other baselines

At c120dfe. Each row stands beside the warm starts of its own benchmark.

| Start | Lost capacity, s | Warm, s | Steady requests a second | Warm |
| --- | --- | --- | --- | --- |
| Sharing only profiles | 17.85, 14.61, 17.25 | 1.55, 2.30, 2.48 | 169,879 | 188,554 |
| JDK 25 | 41.8 | 2.33, 1.52 | 99,864 | 206,295 |
| JDK 25 with its AOT cache | 43.9 | the same | 125,643 | the same |

```
fleetwarm lab bench --profiles --interpreter
fleetwarm lab bench --warm-starts 2 --most-seconds 180 --jdk25 /usr/lib/jvm/temurin-25-jdk-amd64
```

JDK 25 ran once each way. It was still compiling when its training run and its plain run were ended after 180 s. So its
throughput here is not its peak, and its lost capacity is counted against that unfinished speed. Side by side, the AOT run had
101% of the plain run's speed. Counted against the plain run's earlier speed, it lost 36.1 s.

### Unequal instances

Settings that an instance is given are [private](../runtime/README.md#secrets), so shared code loads them and cannot fold them. The figures
above hold because Lanternpay is given almost none. These are from the commit that made them private (411ab90):

| Given to the instance | Warm, thousand requests a second | The first warm start loses, s |
| --- | --- | --- |
| The fleet's shard number | 202 | 1.9 |
| Its own shard number | 201 | 2.5 |
| The settings of 48 of its 492 policies | 64 | 3.1 |
| Those of all 492 | 8.5 | 3.3 |
| Those of all 492, with `--public '*'` | 202 | 2.2 |

With `--canary-mix travel`, at c120dfe, warm starts lost 2.23, 1.79 and 1.63 s, and the cache-free one 19.67 s.

### The launch

At 807001c, on one core with a warm page cache, an empty program with 500 MB of unused jars that `prepare -cp` has seen takes 0.144 s
and 41 MB. Without the jars it takes 0.143 s and 41 MB. Preparing them takes 13 s and 1.2 GB of memory, and writes 1.03 GB.
A start that is not prepared still reads every jar. The other figures on this page are of such starts.

### Other services and sizes

`fleetwarm lab bench --service S --size Z --repeats 3 --warm-starts 1`, at bae4cea.

| Service | Cache-free loses, s | Warm loses, s | Ratio | Steady speed, % | Compile CPU, cache-free, ms | Validation CPU, ms | Pack, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tidegauge, full | 3.33, 3.10, 2.92 | 1.22, 1.37, 1.24 | 2.5x | 105.4 | 711 | 43 | 435 |
| Marketstall, full | 5.29, 5.30, 4.69 | 1.63, 1.44, 1.20 | 3.7x | 108.6 | 1,823 | 27 | 1,999 |
| Lanternpay, small | 1.19, 0.88, 1.35 | 1.41, 1.13, 0.79 | 1.1x | 99.6 | 269 | 18 | 64 |
| Marketstall, small | 0.87, 0.73, 0.96 | 0.94, 0.82, 0.69 | 1.1x | 103.1 | 151 | 1 | 25 |
| Tidegauge, small | 0.54, 0.58, 0.68 | 1.44, 1.07, 0.97 | **0.5x** | **93.0** | 81 | 5 | 10 |

The small services have 0.1 to 0.3 s of compiling to save, which is less than their runs differ. Small Tidegauge is slower on cached
code, for a reason that we have not found, and so it is also late to reach 90% of full speed. These services were timed through
`replay` and `serve`, but not `run`.

### Latency

`fleetwarm lab latency --service S --size Z`: 10,000 requests a second to `serve`, from the moment it is ready. The figures are
p99 in milliseconds, one for each run. Those marked * are from bae4cea, and the others from c120dfe.

| Service | Period | Cache-free | Warm |
| --- | --- | --- | --- |
| Lanternpay, full | first 30 s | 1,608*, 2,811, 2,925, 1,984 | 731*, 726, 728, 670 |
| | 2 s from the plugin load | 83*, 63, 38, 30 | 23*, 141, 62, 26 |
| Lanternpay, small | first 30 s | 337 | 150 |
| | 2 s from the plugin load | 185 | 41 |
| Tidegauge, full | first 30 s | 732 | 635 |
| Tidegauge, small | first 30 s | 588 | 257 |
| Marketstall, full | first 30 s | 429*, 221*, 300 | 164*, 183*, 362 |
| Marketstall, small | first 30 s | 270 | 241 |

A warm instance's median over the first 30 s is 0.21 to 0.25 ms on every service. In full Lanternpay it discards about 1,225
routines in a run, and a cache-free instance 862.

### Validation by size

`taskset -c 29 fleetwarm lab validation`, at c120dfe, times the ledger on made-up claims, each of which finds a static field by two
names. The figures are milliseconds of wall time in a new JVM, so they include the JVM's own compilers, which the validation CPU
above leaves out. Each is the median of five.

| Routines x claims | Distinct claims | All hold at once | All wait, then wake | No ledger: every reference checked | Discarding 1,000 routines |
| --- | --- | --- | --- | --- | --- |
| 3,000 x 4,000 | 60,000 | 111 | 181 | 961 | 2.8 |
| 30,000 x 4,000 | 60,000 | 234 | 333 | 8,431 | 3.2 |
| 3,000 x 40,000 | 600,000 | 993 | 1,265 | 13,569 | 3.3 |
| 3,000 x 4,000, no part shared | 60,000 | 163 | 235 | 3,904 | 11.8 |

### The tiers

`fleetwarm lab kernels`, at c120dfe, in milliseconds a batch. [Clearing frames](full-heap.md) has since made recursion 10 to 15% slower.

| Kernel | `java -Xint` | Interpreted | Optimized | Interpreted / `-Xint` | Interpreted / optimized |
| --- | --- | --- | --- | --- | --- |
| sieve | 22.1 | 87.5 | 20.3 | 3.96 | 4.31 |
| matrix | 10.6 | 46.6 | 14.5 | 4.39 | 3.22 |
| sort | 11.8 | 58.9 | 10.4 | 4.97 | 5.68 |
| recursion | 37.1 | 43.2 | 11.5 | 1.16 | 3.76 |
| interfaces | 21.7 | 50.1 | 11.6 | 2.31 | 4.32 |
| lists | 63.8 | 92.8 | 10.3 | 1.45 | 9.01 |
| Geometric mean | | | | 2.64 | 4.76 |

With `lab bench --interpreter`, full Lanternpay served 3,608 requests a second interpreted and 200,830 optimized.

### When the cache fails

What a bad cache costs the small runtime's start, as recorded in 29ed61d:

| The cache | First response, ms | Later by | First optimized code, ms | Exit after SIGTERM, ms |
| --- | --- | --- | --- | --- |
| None | 374 (339-525) | | 394 (356-544) | 4 (4-6) |
| Refuses connections | 459 (397-553) | 85 | 473 (420-571) | 18 (17-23) |
| Accepts and stays silent | 447 (400-552) | 74 | 464 (417-571) | 157 (135-175) |
| Trickles bytes | 465 (425-586) | 91 | 480 (437-604) | 159 (142-176) |
| Dies in the middle of the pack | 463 (424-631) | 89 | 480 (442-654) | 86 (54-121) |
| Answers garbage | 465 (409-757) | 91 | 477 (428-775) | 26 (21-171) |
| Has an unknown name | 464 (408-654) | 90 | 482 (424-669) | 18 (15-23) |
| Has a name with an old address | 456 (411-633) | 82 | 473 (426-650) | 18 (15-25) |
| Has a silent name server | 455 (405-644) | 81 | 470 (424-660) | 163 (118-180) |

`fleetwarm lab bad-cache --runs 25`: `serve` with full Lanternpay, timed from outside from its launch; median (range). OpenJDK 17, one
core of a 32-core AMD EPYC machine that ran four such series at once; this is the first. Over all four, of 36 rows, the slowest first response
was within 200 ms of the slowest cache-free one in 35 (232 ms in the other), and the slowest exit in 34 (202 and 218 ms).
Nothing waits for the cache. The delay is the CPU time for
hashing the build and setting up the cipher, on threads that share the one core with the guest, so it grows with the size of the build.
