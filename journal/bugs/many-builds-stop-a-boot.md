# Followers of many builds stopped a boot

**Found by** a model tester.

**Showed as.** Beside idle followers of 400 other builds, an instance that paused in its pack never finished its boot.

**Cause.** Past 256 builds and cohorts a node drops the least used one's channel. Its polls open a new one at once, so all took turns, and a pack that a held poll waited for was begun again and again.

**Fix.** Channels at which an instance has booted or waited for an edition in the last 10 s go last.

**Cost.** None. Past 256, a pack that nobody has asked for in that time is still built again on demand.

**Test.** `ChannelsTest`, and `faults/cluster/many-builds-stop-a-boot`, which on overloaded cores does not show the bug in every run.
