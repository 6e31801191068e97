# If a node cannot write to its folder packs/, it gives no start a pack of over 1 MiB, though its store and its disk are sound (open)

**Found by** a model tester, at 160ad050.

**Promise:** C40, C7. **Severity:** cold.

**Trigger.** `packs/` in the data folder is a link to a scratch disk, and that disk has been emptied, as by a reboot. Each node then answers 503 "no room for packs", although its store is sound and its disk has room. No start of a 4 MB build gets a pack. Stored packs are only a copy, and a node with too little room to store them serves without them.

**Cause.** `serve/Spool.create` fails in `Files.createDirectories`. `Edition.fail` then calls `noteFailure`, as for a full disk. `PackJob.start` asks for a draft again at each try, and never falls back to an unnamed file. Any other failure to create a file there takes the same path (not run).

**Seen** in 2 of 2, control 0 of 2. A plain deletion of the folder is mended.

**Test.** `faults/disk/unusable-folder-of-packs-stops-large-starts`, an expected failure.
