# Seeders made code that their instances could not take

**Found by** a model tester, on the rewritten launcher.

**Showed as.** A seeder started with `-m` used AVX-512, and any seeder overrode the `UseAVX` of `JAVA_TOOL_OPTIONS`.

**Cause.** The launcher took every modular service for one with the Vector API, and put its own flag after the variable's.

**Fix.** It asks the JVM whether the module path requires that API, and adds no flag if the service has one.

**Cost.** A modular seeder starts one more JVM first.

**Test.** `faults/seeder/seeder-ignores-the-fleets-avx-level`.
