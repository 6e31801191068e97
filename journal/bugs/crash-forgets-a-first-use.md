# A crash forgot a first use

**Found by** a model, by reading.

**Showed as.** A cut-off node was asked for an idle build, was killed, and came back with its disk. `retire --unused-for` listed the build.

**Cause.** Uses were saved once a second.

**Fix.** A build's first use, and its first after 10 s without any, go into the next commit.

**Cost.** That request may wait for one commit. A crash before the commit ends still loses the use, and a longer use may be dated up to 10 s early.

**Test.** `faults/cluster/crash-forgets-a-first-use`, which failed without the fix.
