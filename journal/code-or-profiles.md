# Sharing code, or only profiles

**Chosen:** code. Profiles are an eighth of the bytes or less and need no claims, but every instance still compiles. On
Lanternpay that loses 11 times as much. The profiles-only start stays as a baseline: `fleetwarm lab bench --profiles`.

## The problem

Claims, their parts and the ledger exist only because code is shared. A profile is just a guess, so a cache of profiles,
like HHVM's Jump-Start, could do without all of them. That is the better design if compiling is a small part of a start.

## The baseline

A canary leaves its branch, switch and receiver counts, its hot list, and the modules that each hot routine uses. To
make the baseline strong:

- It reads a local file, and pays for no fingerprint, key, network or unsealing. The warm start pays for them all.
- A hot routine is compiled at its first call after its modules are initialized, so their constants fold. Order by first
  call is roughly hottest first.
- The guest waits for that compile. On one core, interpreting meanwhile only takes time from the compiler.
- The hot list has only the routines that are still called once their callers are compiled. Lanternpay then compiles
  3,100 routines and not 7,000.

## Figures

Full size, one core of a shared AMD EPYC machine with 32, OpenJDK 17, at 67d1acf. The load average was 14 to 70.
Warm and profiles-only starts alternate, and every answer is checked. There is one cache-free run a service.

`fleetwarm lab bench --service S --profiles --warm-starts 3 --warm-seconds 8`

| Lost capacity, s | Cache-free | Profiles | Code |
| --- | --- | --- | --- |
| Lanternpay | 21.3 | 17.9, 17.6, 19.1 | 1.74, 1.57, 1.50 |
| Tidegauge | 3.05 | 2.35, 2.90, 1.85 | 1.02, 0.97, 1.05 |
| Marketstall | 9.14 | 5.79, 4.51, 4.13 | 1.97, 1.29, 1.25 |

| Medians | Bytes: profiles | code | Compile CPU, ms: cache-free | profiles | code | Validation CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Lanternpay | 242,486 | 2,007,448 | 12,103 | 12,677 | 31 | 79 |
| Tidegauge | 36,678 | 442,186 | 649 | 718 | 13 | 36 |
| Marketstall | 72,450 | 2,140,224 | 2,286 | 1,414 | 15 | 40 |

Steady speed on profiles, side by side with the cache-free instance, was 94.5%, 101.4% and 94.8%. We did not find what
the two shortfalls come from.

No better schedule can close the gap on Lanternpay: the compiler's 12 s alone are eight warm starts. The lead of code is
smallest on Tidegauge, 2.3x, where a compile takes 0.2 ms. A service with cheaper compiles still might prefer profiles.

On Marketstall the baseline compiles each shop three times, as a cache-free instance does, until it stops betting on
flags and hooks. Shared code carries that lesson, and these profiles do not. Adding it could save two thirds of 1.4 s of
compiling and some interpreting. That was not built.

## What failed

**The counts at the end of the canary's run.** Once a routine is compiled, only frames that exit add to its counts, and
they took the rare path. After four million requests the rare path looked like the usual one. The hottest flows came out
at 370 to 440 instructions where the canary's had 125 to 145, and steady speed was 87% to 97%. Lost capacity was 20.6,
23.2 and 17.5 s in one series, and 18.1, 21.2, 13.2 and twice infinite in another. The recorder now takes the counts as
they stood at the last interpreted calls. The product's recompiles had the same exposure; see e8bb4e1.

**Our guess that skipping the helpers would halve compile time.** They are more than half of the routines and next to
none of the time.

## The floor

The same lab program gives the floor (`--floor`, which d6c36f9 still has). Lost capacity, in seconds:

| Service, commit | Warm | Floor | Floor, with all waits for initializers |
| --- | --- | --- | --- |
| Lanternpay, 67d1acf | 1.74, 1.57, 1.50 | 1.03, 1.26, 1.07 | 1.52, 1.66, 1.23 |
| Lanternpay, f02f38f | 3.32, 3.91, 2.14, 2.17, 2.24 | 2.90, 1.84, 1.75, 0.95, 1.49 | 2.51, 2.86, 1.42, 1.98, 1.50 |
| Lanternpay, before f02f38f | 2.54, 2.58, 2.69 | 1.39, 3.22, 2.47 | 1.56, 1.24, 1.11 |
| Tidegauge, f02f38f | 0.59, 1.86, 2.92, 1.11, 1.54 | 1.81, 0.62, 0.77, 0.69, 1.46 | 1.04, 0.79, 0.32, 2.47, 0.58 |
| Marketstall, f02f38f | 1.73, 1.54, 1.68, 2.27, 1.29 | 3.11, 1.32, 1.60, 1.21, 1.60 | 1.05, 1.92, 1.03, 1.03, 0.84 |

The rows for f02f38f ran with the changes of 279ed9b applied and turned off. The load average in all but the first row
was 40 to 110. Against the lower floor, the median warm start is at 1.46x, 1.28x, 2.1x, 2.0x and 1.6x.

The floor is not zero, or near it: its first answer comes after 0.23 s, and the host JVM has still to compile the
runtime. Beside 21.3 s cache-free, even the floor is only 20x.
