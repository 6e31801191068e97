# The first working version against later ones

The tag `baseline` (0a3b763) is the first version that ran Lanternpay warm. Later figures are in [their own file](figures-of-one-start.md).

## The problem

The baseline's own first run was on a loaded machine: cache-free 31.0 s, warm 2.3, 4.0 and 5.2 s, validation 348 ms of wall time,
14.3 s of compiling, 12.9 million claims over 54,471 distinct, a pack of 3.03 MB, 252 MB resident. Warm starts that differ
twofold cannot show a gain, and the harness changed too. So we timed both versions again under one harness.

## Alternating runs

Full Lanternpay, on an otherwise idle 32-core AMD EPYC virtual machine with OpenJDK 17.0.15. Every answer was checked. From a
checkout of 8dd975e:

```
fleetwarm lab bench --most-seconds 90 --launcher CHECKOUT/target/fleetwarm/fleetwarm
```

| Run | Version | Cache-free loses, s | Warm loses, s | Cache-free at full speed, s | Warm at full speed, s |
| --- | --- | --- | --- | --- | --- |
| 1 | baseline | 17.36 | 5.26, 2.83, 2.65 | 21.53 | 7.15, 2.96, 3.31 |
| 2 | 8dd975e | 16.86 | 1.90, 1.35, 1.36 | 22.01 | 3.20, 1.48, 1.50 |
| 3 | baseline | 18.17 | 2.52, 3.33, 4.19 | 23.08 | 2.68, 5.49, 4.34 |
| 4 | 8dd975e | 21.00 | 2.72, 1.81, 1.68 | 27.08 | 4.28, 2.08, 2.06 |
| 5 | baseline | 22.19 | 2.99, 2.65, 3.29 | 27.22 | 3.24, 2.79, 3.62 |
| 6 | 8dd975e | 21.09 | 1.96, 1.32, 1.37 | 26.80 | 2.24, 1.42, 1.52 |

| One figure a run; warm ones are medians of three | baseline | 8dd975e |
| --- | --- | --- |
| Cache-free steady speed, thousand requests a second | 215, 193, 183 | 234, 194, 203 |
| Warm steady speed, the same | 230, 192, 192 | 229, 191, 207 |
| Warm side by side, % | 103.7, 102.3, 101.5 | 108.1, 104.8, 108.3 |
| Cache-free routines compiled | 7,919, 8,517, 8,100 | 6,448, 6,598, 6,531 |
| Cache-free compile CPU, s | 8.1, 8.9, 10.5 | 9.9, 12.1, 12.0 |
| Warm routines installed | 4,682, 4,861, 4,590 | 3,789, 3,767, 3,702 |
| Warm routines compiled | 80, 114, 43 | 96, 77, 88 |
| Validation, ms (the baseline counts wall time, 8dd975e CPU time) | 316, 270, 319 | 72, 96, 72 |
| Pack, MB | 2.97, 2.98, 2.98 | 2.01, 2.01, 2.00 |
| Warm peak resident, MB | 252, 256, 251 | 164, 163, 164 |
| Cache-free peak resident, MB | 306, 306, 303 | 284, 280, 283 |

The median of nine warm starts fell from 2.99 s to 1.68 s. The ranges overlap only in the worst start of 8dd975e. The
fall in validation time is partly a change of clock, so it is no measure of a gain.

## What the ratio hides

Against the median cache-free start, the ratio went from 6.1x to 12.5x. Some of that was unearned: the optimizer had become
dearer, by 1.5 to 3 s for fewer routines. We suspect the host's JIT options, which favour a warm start, and did not test that.
83292f1 then made the optimizer cheaper than the baseline's. At bae4cea the cache-free start loses 13.7 s, and the ratio is 7.1x.

The warm start at bae4cea lost a median of 1.94 s (1.40 to 2.38), with two other benchmarks on the machine. That is inside the
range of 8dd975e. It did not alternate with the baseline, so the table above is the only paired comparison.

## Seen, and not explained

- The first warm start after the canary was the worst in all three runs of 8dd975e, and at bae4cea. At c120dfe it was the
  worst in two of four benchmarks with equal shards, and the best in one. Cold nodes, a cold harness, and routines that the canary
  left out are all candidates.
- Cached code is 2 to 10% faster side by side than a cache-free instance's own on the full services, and 7% slower on small
  Tidegauge in both of its benchmarks.

## Earlier runs at c120dfe

Six benchmarks ran at once. The docs have later runs of these. Lost capacity, in seconds:

| Service | Cache-free | Warm |
| --- | --- | --- |
| Lanternpay, full | 19.66 | 2.38, 2.66, 1.80, 1.81, 1.65 |
| Its floor | | 1.64, 1.56, 1.63, 1.08, 1.14 |
| Its floor, with waits | | 1.28, 1.10, 1.52, 1.13, 1.31 |
| Lanternpay, small | 1.20 | 1.23, 2.10, 0.98 |
| Tidegauge, full | 4.29 | 1.39, 0.98, 1.10 |
| Tidegauge, small | 0.89 | 1.01, 0.76, 0.89 |
| Marketstall, full | 4.79 | 1.33, 1.17, 1.16 |
| Marketstall, small | 1.35 | 1.02, 0.65, 0.69 |

The floor with waits does more work than the floor, yet came out lower here and higher at bae4cea. Five or six runs cannot tell
starts apart that are within 0.3 s of each other.
