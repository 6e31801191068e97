# What stricter claims cost

Testers found facts without a claim, and shortcuts of C2's that a service could see from a method's first calls. Each has a file in `bugs/`. A changed agent
is another build, as its jar is part of the fingerprint, so no instance takes an entry that an older seeder made.

## Copies, inlining and opcodes

Three more refusals came together: [unchecked copies](bugs/copy-fault-lacks-its-frames.md), [forbidden inlining](bugs/dontinline-is-ignored.md) and
[generated methods](bugs/generated-opcodes-are-published.md). Each figure is one run on a loaded machine, as in [stricter secrets](stricter-secrets.md#statics-outside-the-jdk).

| Sample | `installed_from_cache`, before | After | `not_shared_intrinsic`, after |
| --- | --- | --- | --- |
| payments | 3,933 | 4,027 | 19 |
| documents | 3,781 | 3,874 | 12 |
| shop | 3,202 | 2,850 | 11 |

## e054201 against e0f0cbc

That is before statics outside the JDK became private. The two commits ran alternately, three times each, on an otherwise idle AMD EPYC machine of 32 cores. Each run was five
plain and five warm starts on one core each, with the serial collector, and each commit had one seeder for a service:

```sh
fleetwarm lab bench java --service NAME --cores 3-7 --at-once 5 --spare-cores 0-2 --warm-starts 1
```

| Each run's figure | Payments, e0f0cbc | Payments, e054201 | Documents, e0f0cbc | Documents, e054201 |
| --- | --- | --- | --- | --- |
| Installed | 2,160; 2,170; 2,168 | 2,207; 2,208; 2,191 | 3,643; 3,613; 3,629 | 3,670; 3,654; 3,668 |
| Plain loses, median (s) | 36.3; 31.2; 34.1 | 30.4; 30.0; 33.5 | 55.4; 54.7; 56.2 | 48.7; 47.4; 44.8 |
| Warm loses, median (s) | 5.9; 5.1; 5.3 | 4.4; 4.1; 4.3 | 3.9; 4.0; 4.3 | 4.5; 4.1; 4.7 |
| The worst warm start (s) | 7.1; 5.7; 5.4 | 4.7; 4.2; 4.9 | 4.8; 4.1; 4.4 | 6.0; 4.8; **infinite** |
| Times less | 6.2; 6.1; 6.4 | 6.9; 7.3; 7.8 | 14.2; 13.8; 13.0 | **10.8; 11.5; 9.6** |
| Steady speed, mean (%) | 95.0; 95.8; 95.4 | 94.6; 96.2; 95.7 | 96.5; 98.0; 97.4 | **93.8; 93.5; 92.9** |

Payments lost nothing, and documents about four points of steady speed. Two seeders of one build differ by as much, so this does not show that the fixes are the cause.
Plain `java`'s seconds differ between the commits too, probably because each work folder keeps its own gauge of a core's usual speed. Compare the ratios, and share that folder next time.
