# The launcher's huge pages put a warning on standard output, or changed the heap's size

**Found by** a model tester, at 160ad050.

**How it showed.** On a host in `madvise` mode, three sets of options gave other output than under plain `java`. With `-XX:+UseZGC -XX:-UseShenandoahGC`, and with `-Xmaxjitcodesize12m -XX:+SegmentedCodeCache`, the JVM warned on standard output. With `-XX:GCCardSizeInBytes=256` and an odd `-Xmx`, `maxMemory()` was 1 MB larger.

**Cause.** The launcher added `-XX:+UseTransparentHugePages` unless one of its rules spoke against that, and the rules did not know these options.

**Fix.** It [adds the flag no more](../huge-pages.md#the-default-is-gone), and `doctor` advises it. The launcher also knows `-Xmaxjitcodesize` now, as another spelling of a code cache that is too small for the agent.

**Test.** `faults/launcher/huge-pages-change-a-services-output`.

**Cost.** A service with no memory limit loses 10 to 20% of its speed on such a host, until it gives the flag itself.
