# A seeder's Vector API gave other numbers

**Found by** a model tester, at e0f0cbc.

**Showed as.** With AVX-512, a seeder summed floats in another order than plain `java`.

**Cause.** `conf/seeder.options` has `-XX:UseAVX=2`, which halves the preferred species.

**Fix.** The launcher leaves that file out where the Vector API may be in use. The agent changes no vector size, so nothing else was needed.

**Cost.** Such a seeder's code runs only on processors with AVX-512, if it has that.

**Test.** `faults/seeder/seeder-changes-vector-results`.
