# What the fixes after 5a990681 cost

The two commits ran `fleetwarm lab bench java --quick --cores 3-7 --at-once 5` in turns, three times each, on an idle AMD EPYC. Each had one seeder of payments, and every answer was checked.

| | 5a990681 | 748aea34 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 4.18, 2.82, 2.56 | 3.42, 3.33, 3.15 |
| The worst start (s) | 4.66, 3.16, 3.95 | 4.66, 3.43, 3.44 |
| Steady speed (% of plain `java`) | 100.6, 104.3, 110.3 | 100.9, 100.2, 101.3 |

The newer one is worse in two rounds of three. Only the first round's speed was paired with a twin. No single fix was timed, and nothing on the nodes, under G1 or with `-Xmx2g`.

## The checks for NaNs, and the fixes beside them

The same command with `--service routes`, which computes with floating-point numbers:

| | 748aea34 | 15829c89 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 3.01, 1.76, 1.52 | 1.87, 1.42, 1.66 |
| The worst start (s) | 3.42, 2.28, 2.21 | 3.02, 2.07, 1.92 |
| Steady speed (% of plain `java`) | 113.2, 119.5, 110.5 | 105.9, 104.8, 98.6 |

Steady speed fell in every round, by 7 to 15 points. The checks for NaNs are the likely cause, but were not timed alone. Parity on the nodes, the sums of classes in a JVM that may seed, and starts with a module path were not timed.

## Mapped files, failed allocations and the agent's hiding

The same command on payments:

| | 5f382f87 | 5f2d4fa3 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 4.50, 3.03, 3.21 | 3.56, 2.95, 2.92 |
| The worst start (s) | 4.81, 3.23, 3.39 | 3.72, 3.58, 3.20 |
| Steady speed (% of plain `java`) | 98.5, 104.9, 101.0 | 98.2, 102.4, 103.8 |
| Entries installed | 6,411, 6,418, 6,422 | 6,388, 6,373, 6,384 |

No cost shows beyond the noise. A service that maps a file was not timed here.

## An AOT cache on the JDK's archive

The same command with `--starts WARM_AOT`:

| | 5f382f87 | e57f1a70 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 4.45, 3.12, 2.87 | 4.49, 3.36, 3.85 |
| The worst start (s) | 4.58, 3.46, 2.88 | 5.03, 3.91, 3.89 |
| Steady speed (% of plain `java`) | 95.6, 100.6, 101.1 | 94.8, 102.5, 105.5 |

The newer one lost more in every round. Plain `java` lost 30 s beside the older and 37 s beside the newer, so the machine varied too.
