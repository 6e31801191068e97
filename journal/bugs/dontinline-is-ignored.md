# Shared code ignores `dontinline` (open), and ignored `DisableIntrinsic`

**Found by** an earlier review (K5); a model tester showed it at e0f0cbc.

**Shows as.** An instance that is given either, to avoid a fault of C2's, installed code that had the inlined method or the intrinsic.

**Cause.** Of an instance's commands and directives, only `exclude` was asked for.

**Fix, for intrinsics.** An install is refused if any intrinsic is off for its method alone. The local C2 compiles that method.

**Cost.** `DisableIntrinsic` for `*::*` keeps all shared code out. The JVM's flag of that name does not, as it makes a build.

**What failed, for `dontinline`.** Refusing code that names a method which may not be inlined passed the case. But code also names methods that it only calls, and so do its
dependencies, so entries of a seeder with the same option were refused too. An entry would have to list the methods that C2 parsed. The fuzzer's instances would
then need directives in place of their `dontinline`.

**Tests.** `faults/disabled-intrinsic-is-ignored`, and `faults/dontinline-is-ignored`, which is expected to fail.
