# A processor without AVX2 got a warning

**Found by** a model tester.

**Showed as.** Each start with `--auto-seed` printed the JVM's warning about `UseAVX=2`.

**Cause.** The launcher meant to lower that flag, and raised it there.

**Fix.** It asks the processor. The case now runs the launcher on the emulated processor too, and failed in that form before the fix.

**Cost.** None.

**Test.** `faults/launcher/processor-without-avx2-gets-a-warning`.
