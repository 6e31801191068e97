# Another preloaded library acted twice, or not at all

**Found by** a model tester, at 160ad050.

**Showed as.** Behind `libfleetwarm.so` in `LD_PRELOAD`, an injector's agent started twice. A library that takes itself out of that variable was missing from the service.

**Cause.** The later library's constructor ran first. We passed its changed environment on to the launcher, and it ran again in the second `java`.

**Fix.** Our library is linked with `-z initfirst`, so under glibc no other constructor runs before the hand-over, whatever it would change. musl ignores that mark, and glibc grants it to one library only. So the library also passes on `/proc/self/environ`, which is what the process was started with.

**Cost.** One more file of `/proc` is read.

**Test.** `faults/launcher/preload-runs-another-injector-twice`. It ran with both changes together, under glibc.
