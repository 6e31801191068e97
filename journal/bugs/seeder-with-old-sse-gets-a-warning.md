# A seeder with old SSE got a warning

**Found by** a model tester, as a lead at 5a990681. Another model then showed it.

**Showed as.** With `--auto-seed` and `-XX:UseSSE=2`, the JVM warned about `UseAVX`.

**Cause.** The launcher held the JVM to AVX2, which that flag rules out.

**Fix.** It leaves such a JVM alone, as it does one with its own `UseAVX`.

**Cost.** None.

**Test.** `faults/launcher/seeder-with-old-sse-gets-a-warning`, which failed before the fix.
