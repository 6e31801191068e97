# What the fixes after e0f0cbc cost

Each commit ran alternately with e0f0cbc, unless another is named, three times each, on an AMD EPYC virtual machine of 32 cores. A run was five warm starts on one core each, with the serial collector,
and the three services ran side by side. Each commit had one seeder for a service, and two seeders of one build can differ by several points. A cell has each run's figure.

```sh
fleetwarm lab bench java --service NAME --cores 3-7 --at-once 5 --spare-cores 0-2 --warm-starts 1   # a full run; a quick one adds --quick --seconds 120
```

## 88df446

Payments alone, in full runs against 3f7b699. The fixes between them, among them those for [literals](bugs/literal-is-collected.md) and [a class's place](bugs/swapped-classes-are-one-build.md), show no cost. Later ones are not timed.

| | 3f7b699 | 88df446 |
| --- | --- | --- |
| Installed | 2,091; 2,095; 2,094 | 2,147; 2,133; 2,146 |
| First answer, median (s) | 3.54; 2.53; 2.44 | 2.55; 2.59; 2.60 |
| Warm loses by its own steady speed, median (s) | 5.7; 4.8; 4.4 | 4.9; 4.9; 4.8 |
| Starts that stayed below 90%, of 15 | **13** | **10** |
| Steady speed, mean (%) | 88.7; 89.9; 90.4 | 90.0; 90.9; 88.9 |

## b3f7065

One full run of each commit, side by side, gave plain `java`'s full speed and the paired steady speed. Three alternating runs with `--quick` followed.
The fixes from here to 3f7b699, among them [that for mutual recursion](bugs/mutual-recursion-overflows-after-reinstall.md), are not timed by themselves.

| | Payments, e0f0cbc | Payments | Documents, e0f0cbc | Documents | Shop, e0f0cbc | Shop |
| --- | --- | --- | --- | --- | --- | --- |
| The full run: plain loses, median (s) | 48.3 | 44.0 | 54.9 | 58.4 | 251 | 249 |
| The full run: warm loses, median (s) | 5.8 | **infinite** | 2.5 | **6.1** | 19.5 | **24.2** |
| The full run: the worst warm start (s) | 8.7 | infinite | 3.7 | **infinite** | 21.1 | 30.5 |
| The full run: steady speed, mean (%) | 95.0 | **89.4** | 99.0 | **91.0** | 99.1 | **92.9** |
| Installed | 2,130; 2,138; 2,146 | 2,115; 2,118; 2,109 | 3,913; 3,990; 3,942 | 3,850; 3,905; 3,876 | 5,338; 5,343; 5,334 | 5,274; 5,261; 5,287 |
| Warm loses, median (s) | infinite; 15.6; 8.2 | **infinite** in all | 2.2; 3.7; 3.8 | 4.8; 5.2; 5.9 | 13.7; 17.2; 16.6 | 20.0; 20.6; **infinite** |
| The worst warm start (s) | infinite; 29.7; 30.1 | infinite | 3.6; 3.9; 4.2 | 5.6; 5.6; 17.7 | 14.0; 19.6; 18.4 | 36.6; 21.4; infinite |

`--quick` has no twins, so its losses follow the machine's drift and are the less certain figures. Its gauge put one commit's steady speed on shop anywhere from 89 to 113%.

## b2832a6

Shop alone, by the same method.

| | Shop, e0f0cbc | Shop |
| --- | --- | --- |
| Installed | 5,463; 5,461; 5,433 | 5,095; 5,065; 5,139 |
| Warm loses, median (s) | 22.3; 27.3; 22.7 | **33.4; 34.2; 26.9** |
| The worst warm start (s) | 25.2; 29.8; 24.0 | **50.4; 36.4; 27.9** |
| The full run: plain loses, median (s) | 327 | 330 |
| The full run: warm loses, median (s) | 27.2 | **infinite**, in all five starts |
| The full run: steady speed, mean (%) | 97.5 | **89.8** |

## abf27df

Shared code loads the JDK's finals here, and claims use SHA-256. This machine was about a third slower than the next table's, so shop's runs outlasted their limit on both commits.

| | Payments, e0f0cbc | Payments | Documents, e0f0cbc | Documents |
| --- | --- | --- | --- | --- |
| Installed | 2,120; 2,120; 2,124 | 2,151; 2,146; 2,154 | 3,887; 3,874; 3,896 | 3,798; 3,825; 3,864 |
| Plain loses, median (s) | 44.7; 48.6; 50.2 | 47.6; 47.0; 46.9 | 67.3; 65.9; 65.6 | 71.6; 70.8; 69.4 |
| Warm loses, median (s) | 5.1; 5.7; 5.3 | **infinite** | 6.9; 5.7; infinite | **infinite** |
| Starts that stayed below 90%, of 15 | 0 | **13** | 6 | **15** |
| Warm loses by its own steady speed, median (s) | 5.0; 5.5; 5.2 | **9.6; 8.8; 7.7** | 5.3; 4.6; 5.5 | 6.1; 6.4; 6.5 |
| Steady speed, mean (%) | 96.6; 97.5; 95.8 | **88.3; 87.6; 90.0** | 92.6; 92.8; 90.6 | **87.4; 89.5; 89.1** |

## Before those two fixes

This is 38bbf9d with the fixes for [caught faults](bugs/caught-faults-overflow-the-stack.md) and [reinstalled code](bugs/reinstalled-code-overflows-the-stack.md).

| | Payments, e0f0cbc | Payments | Documents, e0f0cbc | Documents | Shop, e0f0cbc | Shop |
| --- | --- | --- | --- | --- | --- | --- |
| Installed | 2,062; 2,054; 2,057 | 2,123; 2,126; 2,116 | 3,885; 3,928; 3,946 | 3,920; 3,918; 3,858 | 5,465; 5,461; 5,459 | 5,474; 5,479; 5,476 |
| Plain loses, median (s) | 33.3; 28.8; 33.5 | 34.3; 29.2; 29.5 | 51.2; 49.2; 48.4 | 52.8; 46.3; 45.5 | 191, once | 199, once |
| Warm loses, median (s) | 4.7; 4.5; 3.5 | 5.3; 5.7; 4.4 | 3.5; 4.1; 3.7 | 5.3; 4.8; 5.3 | 12.9; 12.3; 11.3 | 21.1; 18.5; 15.0 |
| The worst warm start (s) | 4.9; 5.6; 3.7 | 5.8; 6.1; 5.7 | 3.9; 4.8; 4.0 | **infinite**; 5.4; **infinite** | 13.3; 13.3; 12.4 | 25.0; 27.4; 15.7 |
| Steady speed, mean (%) | 95.6; 96.9; 97.6 | 95.1; 95.1; 97.5 | 98.9; 95.7; 98.5 | 92.6; 92.8; 92.5 | 98.9, once | 97.5, once |

In that one full run, shop's warm starts lost 15.4 s at e0f0cbc, and 19.4 s with the fixes.
