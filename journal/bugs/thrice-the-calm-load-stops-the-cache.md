# A start waited behind thousands of other builds

**Found by** a model, in [the runs at three times the calm load](../overload.md#three-times-the-calm-load).

**Showed as.** While 3,000 builds started within four seconds at nodes with a fifth of a core, another build's start had its pack after 7.5 to 16.9 s in six runs.

**Cause.** Starts waited in order of arrival, at the door and for the threads that write packs. A pack waited 3 s in the mean, which is as long as a client does. So each start asked all nodes, each node wrote its pack, and most were written for a start that had gone. Packs that nobody had asked for stood in the same queue, and each slice of a large pack went to its end again. A channel whose start waited also took a turn at every beat.

**Fix.** The newest start goes first: for the threads always, and at the door once that line is 400 ms long. Packs that have been begun get every other slice. While packs wait for a thread, none is begun unasked, and one whose start has gone is given up. A channel that only waits for its pack sleeps until a slice is done.

**Test.** `faults/cluster/thrice-the-calm-load-stops-the-cache` with `LOADS=builds`, where the worst start took 16.9 s before and 2.9 s after. CI has `PressesTest` and `DoorTest`.

**Cost.** Under overload the first starts of a burst get their packs last. The case times only the starts that come after it.
