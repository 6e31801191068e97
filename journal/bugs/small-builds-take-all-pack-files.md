# Small builds took all files for packs

**Found by** a model tester.

**How it showed.** With `ulimit -n 1024` and 300 tiny builds, a node said "no room for packs" on a roomy disk.

**Cause.** It freed one file a beat, and took the lack of a file for a failed disk, which pauses all packs.

**Fix.** It frees the whole surplus at once, and a follower waits for a file instead of being refused.

**Cost.** A follower may wait for a file.

**Test.** `faults/cluster/small-builds-take-all-pack-files`.
