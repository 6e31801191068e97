# `await` misses a seeder with piped arguments

**Found by** a model tester, in a fix that was not released yet.

**Showed as.** A seeder with `--program` whose main class came through a pipe did not tell that it cannot seed.

**Cause.** A program that the launcher could not read passed for no program.

**Fix.** The launcher names no program then, and `--program` does not rule such a JVM out.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeding/await-misses-a-seeder-with-piped-arguments`
