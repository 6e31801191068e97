# The ballast took the room that a retire had freed

**Found by** a model reviewer.

**Showed as.** A full node with no ballast, as after an upgrade from e0f0cbc, had 80 MB retired. It was full again after six entries of 200 kB.

**Cause.** A short ballast grew until just the 512 MiB were free below which a node refuses entries.

**Fix.** Once it has met a full disk, and until it is whole, it takes new room only above 768 MiB free.

**Cost.** On such a disk it stays short until there is that much room.

**Test.** `faults/disk/ballast-takes-the-freed-room`.
