# Memory with many followed builds

## The problem

A node kept at most 256 channels, one for each build and cohort, and closed the rest ten times a second. A channel held the idle polls, the packs, and the reports of installs.
The polls of a closed channel opened a new one at once, which read its reports from the store again. With 2,000 builds of 3,200 entries, each beat allocated about 500 MB, and the heap has 448.
Two of three nodes died within 39 s.

## Options

| Design | Result |
| --- | --- |
| Allow more channels | Not built. It only moves the limit. |
| Keep idle polls outside the channels | Not built. It needs a second place that knows when a poll is due. |
| Take the reports out of the channels, and keep channels that hold only polls (chosen) | `faults/cluster/many-followed-builds-kill-a-node` passes with a heap of 128 MB. |

Reports are read only to plan a pack, to rank a fetch, or to add to them. `TallyCache` makes room in the same call that adds, so its budget does not depend on a timer keeping up.
A channel with only polls is small, and the limit on connections bounds their number.

A channel is no longer closed for the count while an instance waits for its pack. Otherwise more than 256 builds that boot together would cancel each other's packs.

In one run of `faults/lib/many-builds` on three cores, a lone node with 2,000 followed builds used 0.21 cores, as with 50 builds. The slowest of 100 entries reached its follower in 148 ms.

## The census

A node told `status` of its 1,024 largest groups of instances, and dropped the rest without a word. The limit was needless: 50,000 connections make at most 50,000 groups, which is about 8 MB of a frame's 16.
