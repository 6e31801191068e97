# Shared code ignored `dontinline` and `DisableIntrinsic`

**Found by** an earlier review (K5); a model tester showed it at e0f0cbc.

**Showed as.** An instance that was given either, to avoid a fault of C2's, installed code that had the inlined method or the intrinsic.

**Cause.** Of an instance's commands and directives, only `exclude` was asked for.

**Fix.** An install is refused if the code names a method that may not be inlined there, or if any intrinsic is off for its method alone. The local C2 compiles that method.

**Cost.** `DisableIntrinsic` for `*::*` keeps all shared code out; the JVM's flag of that name does not, as it makes a build. The fuzzer kept its programs out of local code by
`dontinline`, and now does so by directives that spare the programs' own methods.

**Test.** `faults/dontinline-is-ignored`.
