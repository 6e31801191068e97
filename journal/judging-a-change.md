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
