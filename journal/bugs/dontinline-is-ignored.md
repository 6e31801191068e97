# Shared code ignored `dontinline` and `DisableIntrinsic`

**Found by** an earlier review (K5); a model tester showed it at e0f0cbc.

**Showed as.** An instance that is given either, to avoid a fault of C2's, installed code that had the inlined method or the intrinsic.

**Cause.** Of an instance's commands and directives, only `exclude` was asked for.

**Fix.** An install is refused if any intrinsic is off for its method alone. An entry marks the symbols of the methods that it has inlined, and is refused if a command or a directive
keeps one of them out. The local C2 compiles that method.

**Cost.** `DisableIntrinsic` for `*::*` keeps all shared code out. The JVM's flag of that name does not, as it makes a build. An install makes one more call into the VM.
A method that calls one of its own name counts as inlined in itself. The fuzzer's instances keep the programs out of other methods by a directive, since their `dontinline` would now refuse the programs' code.

**What failed.** Refusing code that names a method which may not be inlined passed the case. But code also names methods that it only calls, so entries of a seeder with the same option were refused too. Its dependencies name such methods as well, which `PatchesIT` showed. So only what C2 parsed is marked.

**Tests.** `faults/claims/disabled-intrinsic-is-ignored` and `faults/claims/dontinline-is-ignored`.
