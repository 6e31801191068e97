# With libfleetwarm.so in LD_PRELOAD, what another preloaded library has done to the environment reaches its second start (open)

**Found by** a model tester, at 160ad050.

**Promise:** L12, L14, J1. **Severity:** wrong answer.

**Trigger.** Another library stands behind `libfleetwarm.so` in `LD_PRELOAD`, as when a later injector appends its own, and its constructor changes the environment. One that adds `-javaagent` to `JAVA_TOOL_OPTIONS` then does so twice, and that agent starts twice. One that takes itself out of `LD_PRELOAD`, to spare child processes, is missing from the service itself. Both libraries are small mocks.

**Cause.** The later library's constructor runs first. `become` in `launcher/src/main/c/preload/preload.c` then calls `execv` with the changed `environ`, and not with the one that the process started with. The constructor runs again in the second `java`.

**Seen** in 3 of 3 (JDK 25 and 21). The controls, with the other order, 0 of 3.

**Test.** `faults/launcher/preload-runs-another-injector-twice`, an expected failure.
