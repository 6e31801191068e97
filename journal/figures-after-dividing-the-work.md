# Figures after dividing the work

**Question.** Seeders now [compile in another order](real-callers.md), and [share the hot list](sharing-the-hot-list.md). Did steady speed, a lone start or memory get worse than at 160ad050?

**Answer.** Perhaps, in two places. Documents was about one point slower in all three comparisons, while the other five rows were faster. A lone start lost 0.1 to 0.3 s more in all four comparisons of the usual shape, and less in all four of the small one. Both are at the edge of the noise. A warm instance's memory is the same or lower, and seeding takes 55 to 76% of the time.

## Method

The machine was virtual, with 32 AMD EPYC hardware threads on 16 cores and Temurin 25, and ran nothing else. The lab's code for timing and seeding is the same in all three commits. The newest lab ran all versions side by side, with the same jars, the same twins and transparent huge pages for every JVM. It checked every answer, and none was wrong. Every start was warm.

```sh
compare() {
  ./fleetwarm lab compare --shapes small,usual --seeders 3 --twins 3 --pair-seconds 8 --cores 5-31 \
    --variant 'old ../160ad050' --variant new "$@"
}
# At 98a363a0, 12 minutes:
compare --services documents,payments,routes --skip '(documents|routes) usual' --starts 4 --variant 'mid ../f2149ea4'
# At d3f38d85, 12 minutes:
compare --services shop,quotes,documents --skip '(shop|documents) small|quotes usual' --starts 3
# At d3f38d85 again, as documents was in doubt, 5 minutes:
./fleetwarm lab compare --services documents --shapes usual --seeders 4 --starts 5 --twins 3 --pair-seconds 8 \
  --cores 5-31 --variant 'old ../160ad050' --variant new
```

*Old* is 160ad050. *Mid* is f2149ea4, which has [the fix for full heaps](bugs/full-heap-drops-a-frame-with-a-removed-object.md) and none of the speed work. A seeder had `--seed`, two hardware threads, and other requests than the timed ones. Its peak is its `VmHWM`, read once a second.

About 20 threads (15 in the third command) were busy on average, which slows a start, so compare seconds only within a service and shape. In the second command the host was busy too: the virtual cores waited 1,671 s for it, beside 14,025 s of work. In the others they waited 31 and 24 s. A new seeder is done sooner, so its starts run earlier than the old one's, beside other work.

## The table

Speeds are means, and the rest are medians. [The lab's page](../lab/README.md#judging-a-change) defines the columns.

| Service | Version | Steady speed, % (each seeder) | Lost, s | First answer, s | Memory, % | Peak, MB | Pack, MB | Seeding, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payments, small | Old | 104.3 (105, 104, 104) | 4.29 | 3.54 | 94 | 327 | 10.6 | 102 |
| | Mid | 102.4 (104, 102, 101) | 4.42 | 3.52 | 95 | 315 | 10.6 | 100 |
| | New | 105.3 (104, 105, 106) | 4.05 | 3.30 | 92 | 299 | 8.4 | 57 |
| Documents, small | Old | 103.5 (103, 103, 105) | 5.00 | 2.67 | 98 | 347 | 16.1 | 147 |
| | Mid | 105.6 (107, 105, 105) | 5.48 | 3.06 | 98 | 335 | 15.8 | 145 |
| | New | **102.9** (102, 102, 104) | 4.65 | 2.48 | 95 | 326 | 13.3 | 109 |
| Routes, small | Old | 108.5 (110, 108, 108) | 2.43 | 1.81 | 96 | 270 | 3.8 | 43 |
| | Mid | 105.6 (105, 107, 106) | 2.69 | 1.97 | 97 | 267 | 3.9 | 44 |
| | New | 109.0 (110, 108, 109) | 2.18 | 1.67 | 95 | 261 | 3.6 | 25 |
| Payments, usual | Old | 106.2 (107, 105, 106) | 2.38 | 2.17 | 96 | 395 | 11.2 | 90 |
| | Mid | 103.3 (105, 102, 103) | 2.57 | 2.28 | 98 | 386 | 11.0 | 89 |
| | New | 108.3 (109, 110, 106) | **2.50** | 2.16 | 95 | 375 | 9.0 | 50 |
| Quotes, small | Old | 105.3 (105, 106, 104) | 7.33 | 6.24 | 104 | 398 | 16.0 | 186 |
| | New | 109.5 (107, 109, 112) | 7.22 | **6.44** | 99 | 359 | 12.2 | 119 |
| Documents, usual | Old | 103.7 (104, 103, 103) | 2.48 | 1.42 | 102 | 533 | 17.3 | 155 |
| | New | **101.7** (105, 102, 98) | **2.64** | **1.44** | 102 | 495 | 13.9 | 108 |
| The same again | Old | 103.2 (102, 104, 104, 102) | 2.01 | 1.09 | 101 | 530 | 17.0 | 135 |
| | New | **102.3** (101, 102, 102, 104) | **2.29** | **1.15** | 99 | 496 | 14.5 | 103 |
| Shop, usual | Old | 108.3 (107, 107, 111) | 10.06 | 9.14 | 108 | 630 | 28.7 | 357 |
| | New | 111.3 (109, 113, 112) | **10.26** | **9.57** | 101 | 539 | 24.1 | 256 |

Bold figures are worse than the old ones. Pairs scatter by about 3 points, so a difference of two speeds has a standard error of at least 0.9 to 1.4 points. Starts scatter by 0.3 to 0.9 s.

- Documents is 0.6, 2.0 and 0.9 points under the old version. In the small shape it is 2.7 under the middle one, and each new seeder is under each of that version's. We did not look for a cause.
- The losses fell by 0.1 to 0.35 s in all four small rows, and rose by 0.1 to 0.3 s in all four usual ones. In the repeat of documents, the mean loss by own speed rose from 2.08 to 2.32 s, which is a little over two standard errors. We did not separate the product's part from that of the starts' order.
- The middle version is 2 to 3 points under the old one in payments and routes. The new one has won that back.

## Every run

Semicolons divide the seeders' pairs. Losses go by each start's own speed, in the order in which the starts ended.

| Row | Each pair's speed, % | Each start's loss, s | Each seeding, s | Each seeder's peak, MB |
| --- | --- | --- | --- | --- |
| Payments, small, old | 103.5 109.5 105.0 101.7; 106.1 99.8 104.8 107.0; 103.1 107.6 104.3 99.1 | 4.35 4.81 3.73 4.44 4.33 4.78 4.89 4.82 3.18 4.39 4.66 4.09 | 103 102 95 | 378 386 376 |
| Payments, small, mid | 99.5 102.5 106.7 107.5; 99.4 103.8 101.1 104.9; 99.7 102.0 104.0 97.2 | 4.53 5.06 4.50 4.83 4.80 3.87 3.79 4.46 4.05 4.40 4.68 4.54 | 100 101 97 | 388 379 383 |
| Payments, small, new | 99.8 105.7 106.1 105.4; 107.5 106.0 100.4 108.1; 109.5 107.2 101.5 106.5 | 3.75 4.10 3.82 4.56 4.41 4.21 4.38 3.31 4.31 4.20 4.24 4.50 | 56 58 57 | 365 365 368 |
| Documents, small, old | 106.0 98.6 103.5 102.4; 104.0 100.2 105.8 103.6; 104.0 103.6 109.2 101.6 | 4.97 4.25 5.77 3.70 5.40 6.32 5.67 4.03 5.56 5.11 3.90 3.77 | 135 147 150 | 409 412 419 |
| Documents, small, mid | 107.0 110.4 105.9 103.6; 106.7 105.1 104.9 105.2; 104.0 103.7 106.3 104.6 | 4.70 5.99 6.01 3.88 5.95 4.76 5.71 5.91 5.62 5.50 5.56 6.47 | 143 145 146 | 415 416 410 |
| Documents, small, new | 102.7 100.1 104.1 103.0; 100.6 97.6 107.6 104.1; 105.1 103.6 103.6 102.2 | 5.33 3.90 4.62 5.86 4.64 5.13 3.79 4.20 4.77 3.43 6.16 5.47 | 103 109 110 | 419 402 413 |
| Routes, small, old | 109.2 109.3 111.6 108.2; 107.1 107.3 108.9 108.8; 108.0 112.2 102.2 109.7 | 2.75 2.63 2.74 2.71 3.09 2.86 3.25 3.26 2.47 2.18 2.90 1.59 | 46 43 43 | 310 304 318 |
| Routes, small, mid | 108.0 107.3 100.7 102.7; 109.5 108.5 103.8 104.7; 104.7 105.9 108.6 103.4 | 3.35 3.53 3.36 2.75 2.91 2.62 2.14 2.58 3.09 2.55 2.91 3.14 | 41 45 44 | 309 311 312 |
| Routes, small, new | 109.5 109.9 112.9 107.7; 110.1 109.9 105.7 105.7; 109.2 108.1 109.2 110.5 | 2.12 2.41 2.57 2.52 3.10 2.42 2.39 2.37 2.69 2.83 2.54 2.76 | 26 25 21 | 307 303 316 |
| Payments, usual, old | 108.7 106.8 106.4 106.2; 106.2 104.9 110.1 100.6; 102.7 107.1 108.5 106.7 | 1.95 2.57 3.15 3.03 3.00 2.51 2.62 3.16 2.40 1.62 2.06 2.05 | 98 90 84 | 417 430 424 |
| Payments, usual, mid | 104.9 103.7 103.4 108.3; 104.6 95.4 101.0 105.6; 104.2 100.4 102.3 105.6 | 3.51 2.94 2.75 2.46 2.46 2.64 2.48 2.72 2.57 2.61 2.49 2.66 | 93 88 89 | 423 427 420 |
| Payments, usual, new | 114.6 104.1 112.9 104.7; 112.0 111.0 111.8 103.2; 107.1 109.1 106.3 102.2 | 2.32 2.41 2.11 2.66 2.39 2.21 3.01 2.65 2.54 3.02 2.87 2.62 | 53 46 50 | 422 411 408 |
| Quotes, small, old | 108.8 103.6 103.8; 107.4 105.7 105.8; 103.7 105.1 104.0 | 7.22 7.12 7.76 6.60 7.66 7.38 7.59 7.40 7.89 | 186 203 184 | 478 473 469 |
| Quotes, small, new | 109.3 106.3 106.0; 110.7 107.9 107.9; 113.4 112.1 111.7 | 6.70 6.56 6.62 7.37 7.47 7.50 7.47 7.27 7.84 | 119 117 119 | 465 451 445 |
| Documents, usual, old | 108.4 100.5 104.5; 101.4 103.0 106.1; 104.9 104.2 100.5 | 3.23 2.58 3.19 2.47 2.41 2.49 2.29 2.71 2.57 | 155 149 155 | 457 463 466 |
| Documents, usual, new | 106.2 105.9 103.1; 104.1 103.7 97.2; 96.9 102.0 96.0 | 2.74 2.46 3.46 2.75 2.74 2.44 2.49 2.31 2.82 | 120 106 108 | 455 444 474 |
| Documents, usual, old, again | 101.6 103.0 103.5 100.7 103.2; 99.4 105.6 101.2 106.0 108.9; 101.6 105.7 104.2 102.3 108.6; 98.1 103.5 104.3 102.9 99.0 | 1.54 2.26 2.17 1.69 2.31 2.26 2.08 2.45 2.62 2.78 2.14 2.39 1.90 1.71 1.78 1.96 1.86 2.03 2.02 1.58 | 134 134 135 136 | 471 456 479 462 |
| Documents, usual, new, again | 102.0 99.6 103.6 98.9 102.4; 102.3 101.7 101.5 100.7 104.1; 103.1 106.3 97.4 103.2 99.5; 102.3 105.1 106.0 104.6 102.3 | 2.75 2.58 2.46 2.09 2.43 3.00 2.37 2.81 2.34 2.10 2.25 2.07 1.47 1.85 2.34 2.53 2.66 2.21 2.10 1.97 | 93 97 103 105 | 474 481 468 473 |
| Shop, usual, old | 106.7 108.7 106.1; 106.9 106.2 108.0; 110.6 110.9 110.8 | 10.13 10.24 9.97 10.02 11.00 10.01 10.19 11.29 12.20 | 352 357 392 | 760 620 589 |
| Shop, usual, new | 108.2 109.5 108.0; 108.6 114.7 116.6; 111.0 114.4 110.4 | 10.49 10.77 10.87 11.73 11.01 10.34 9.49 10.05 10.10 | 252 256 269 | 619 562 612 |

## What was not timed

- Seeders with `--auto-seed`, on one core, or several that share a hot list. So these figures say nothing of the code that such seeders make together.
- A next release's code, and a seeder whose traffic has another mix than the timed one.
- Shop in the small shape, routes and quotes in the usual one, the other samples, the kernels, and any outside service.
- JDK 21, ZGC, agents, an AOT cache, small pages and latency.
- Plain `java`'s starts and its peak memory. So there is no ratio of losses here, and peaks compare only the versions.
- Five pairs for each seeder, as [the figures](../docs/figures.md) have. All but the repeat had three or four.
