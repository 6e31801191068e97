# Judging a change

**Problem.** Seeders differ by several points of steady speed, and `bench java` had one seeder, one version and one shape to a command. Its lanes idled while the seeder worked.

**Decision.** `lab compare` gives every seeder, twin and start a thread, and they borrow cores from one pool. Pairing goes first, then starts, and then twins and seeders, so that a deadline finds whole rows. A twin is paused between its pairs and
goes to whichever core is free, so a few serve all variants. Its compilers get a core of their own, as its start is seldom wanted.

`lab kernels java` does not use pairs that run at once. It sends a plain and a warm JVM the same request of about 15 ms in turn, and takes the median ratio. At 521975d5 that reproduced the earlier experiments:
3% for a null pointer that a caller catches, 6% for `Array.newInstance`, 20% for a sort.

## Wrong guesses

- My first kernels for other traffic chose their path by a branch that the seeder never took. They ran at 100%, because the trap had the instance compile them itself. They now choose by arithmetic.
- Twins start before the instances, and with small pages an early JVM is up to a tenth faster. So both commands give every JVM transparent huge pages.
- I announced that the commands drive ad5bf258 before I had tried. That release has no `vouch`, which cost one run its baseline.
- The aim was a judgement in ten minutes. That holds for payments, but a seeder that profiles first needs seven to ten minutes for shop, and the first long run was cut off with no table. Hence `--within`.

`routes` and the kernels in `CallKernels` and `LibraryKernels` were written after the seeder and the receiver had been changed, and were kept from those changes' authors until a524f977.

## Fitting all rows into an hour

One command could not both seed shop and time it within a quarter of an hour, so earlier figures had thin rows and empty ones. With `--keep`, each store and reading stays in a folder, and a later command takes only the missing steps.
Twins cannot be kept, so `lab/src/test/sh/figures.sh` seeds first and then times each service within one command. A rehearsal and a model's experiments found five faults of the lab:

| Fault | Change | Earlier figures that it touches |
| --- | --- | --- |
| The same code ran at 103.4% in the first pair of five twins, and at 100.3% in their last. | A twin works alone for a pair's time before its first, and its compilers' time does not count. | Every steady speed up to 4bf5a5c8. There a twin had about six pairs, so the mean of 102.9% may be half a point too high, and a row of two starts by three. |
| A busy seeder sweeps for a thirtieth of the time, which the test for idle compilers took for work. | The lab also vouches once the compilers work under 5% of the time. | The seeding times of 4bf5a5c8: payments' 422 s and documents' 579 s |
| The first starts met a node that had not yet built its pack. | An untimed start goes first. | Lost capacity in `compare`, by an unknown amount |
| With 28 cores busy, the lab's own four were idle for only 4 to 28% of the time. | It gets five, reads fewer files of `/proc`, and runs at most seven instances of parcels. | Those of 4bf5a5c8, where it had three |
| ad5bf258 has no `--plugin-path`, so it could not run parcels. | The lab leaves that out. | None |

The cause of the first is not proven. We suspected the twin's compilers, but in five pairs of one twin they took 0.1% of its time in the first and up to 1.2% later, and that twin's first pair was no higher than the rest.

**The run of 9f0f4f77** took 43 minutes, and every row got all of its starts. The eight rows that had averaged 102.9% gave 100.7%; we cannot tell the lab's part in that from the product's. Two of sixteen seeders of payments still took about four minutes, so the sweep was not the whole cause.
The deadlines cut latency runs short, so most twins never gave their live heap. Instances that were killed at a deadline, plain ones too, were logged with a wrong last answer, which we take for a cut-off one. No failure was recorded before a deadline.
