# Reading a build once

**Problem.** A start read, kept and hashed every class on its class path, since only fingerprinted bytes may be loaded. Real class
paths are mostly unused: 500 MB of jars (250 jars, 266,000 real class files under new names) cost a start 9 s and 1.1 GB.

## Options

Only the last was built.

| Design | Why not |
| --- | --- |
| An index with a digest for each class, and classes read from the jars when wanted | Small on disk. But a deploy that overwrites a jar in place would stop every instance at its next class, and today it does not. |
| `prepare` writes a file that the user puts on `-cp` | Never stale, but the command line changes, and a deploy overwrites that file as it would a jar. |
| A copy of the classes that fleetwarm keeps, found by the class path's text | Chosen. |

The copy is a hash table on disk, so a start keeps no index in memory. It is replaced only by renaming, and an instance holds it open.
It is not compressed: it takes 1.03 GB for those jars, an image's layers are compressed anyway, and a start has nothing to inflate.

## Is the copy current?

[Earlier](fingerprint.md#rejected-a-memo) we refused to trust size and time, or CRCs, as a key to a memo. They would have vouched
that the jars' bytes have a certain fingerprint. Here the bytes come from the copy, and always match its fingerprint. The check only decides
whether the copy is the build that the user means, so a miss would run the previous build under its own fingerprint.

It compares each jar's real path, size, time and whole directory, which has every class's CRC. A miss needs a changed class with the same
size, packed size and CRC, in a jar of the same time. Inodes and change times would be stricter, but do not survive an image's layers.
Folders are read whole, as nothing cheaper is safe. Files that a manifest names but that are absent are recorded too.

Every block of the copy has a CRC that also covers the fingerprint. If one fails in a running instance, it reads the class path, and goes on
if that is still the same build. This guards against damage, not against somebody who may write to the installation.

## Figures

47fac62 and 807001c in turn, three rounds, on one core of an idle AMD EPYC machine, OpenJDK 17, files in the page cache. Median (range)
of the rounds' medians, and peak resident memory. `--stats` is on, so that every start computes its fingerprint.

| | 47fac62 | 807001c |
| --- | --- | --- |
| An empty program | 111 ms (109-118), 39 MB | 143 ms (117-196), 41 MB |
| The same with 500 MB of unused jars; prepared on 807001c | 9,044 ms (8,663-9,238), 1,109 MB | 144 ms (130-160), 41 MB |
| Full Lanternpay's first 2,000 requests, cache-free | 2,070 ms (2,042-2,335) | 2,116 ms (2,075-2,178) |
| The same, prepared | | 1,858 ms (1,839-2,074) |

The jars now cost less than the noise. Without `--stats` an empty program went from 72 ms (70-73) to 95 (81-97): about 6 ms of that is the
[launcher's checks](launcher.md#a-damaged-or-stale-archive), and the rest was not traced, as the two commits differ in the loader too.
`prepare` took 13 s and 1.2 GB for the 500 MB. Not measured: a cold disk, where the table's random order will cost more than a jar's.
