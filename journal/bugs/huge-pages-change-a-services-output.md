# The launcher adds huge pages where they put a warning on standard output, or change the heap's size (open)

**Found by** a model tester, at 160ad050.

B1, J29, L21. Wrong answer, with unusual options, on a host in `madvise` mode.

Triggers, each of which gets `-XX:+UseTransparentHugePages`:

- `-XX:+UseZGC -XX:-UseShenandoahGC`, as to override an image's collector. The JVM warns on standard output.
- `-XX:GCCardSizeInBytes=256` with an odd `-Xmx`. `maxMemory()` is 1 MB larger.
- `-Xmaxjitcodesize12m -XX:+SegmentedCodeCache`. The JVM warns on standard output.

Cause: `note_for_pages` in `jvm_options.c` keeps one flag for both collectors, so turning either off clears it. It does not know that small cards make the heap's unit less than 2 MB. `note_for_agent` does not know that spelling of `ReservedCodeCacheSize`.

3 of 3 each, controls 0 of 3. The warnings are JDK 25's.

**Test.** `faults/launcher/huge-pages-change-a-services-output`, an expected failure.
