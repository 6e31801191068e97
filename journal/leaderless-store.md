# A leaderless store

The wait at start and the treatment of old disks have since been [replaced](incarnations.md).

## The problem

A saved publish must survive any minority and be readable within 2 s, while nodes crash in the middle
of a herd. Entries are immutable and a build's set only grows, so no two writes conflict and nothing
needs an order. That leaves three hard questions: when a read is complete, when a node that comes
back may count again, and how a follower moves between nodes.

Figures are from a shared 32-core AMD EPYC machine that other work kept at a load of 40 to 80. Counts
of schedules are exact. Times show orders of magnitude.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| Raft | It orders writes that need no order, and an election is a pause just when nodes are crashing. A wiped member breaks it as well, so catch-up would be needed anyway. |
| The client reads from a majority | Every pack and poll would cost three times as much, on the instance's one core. |
| A lease: "I heard from a majority in the last second" | A paused process or a suspended VM wakes up believing it. |
| Merkle trees for anti-entropy | A log with a cursor costs nothing when idle, and also serves the feed. |

## What was built

**Reads wait for a pull that began after them.** A reader draws a ticket, and passes when rounds that
carry it have come in from a majority. All polls of one 100 ms beat share a ticket. No clock takes part.
With 4,000 followers on five nodes, delivery took 130 ms at the median and 1.3 s at worst
(`fleetwarm lab herd followers`, one run).

**A follower's position is a vector,** with its place in every member's log. The node knows these from
its own pulling. After a failover the follower gets the last few hundred milliseconds again, not the build.

**One commit is in flight, and the next gathers behind it.** The first plan wrote to RocksDB unsynced
and synced separately. Then readers could see what was not durable, and every read needed a watermark.
With one synced batch, whatever any thread can read is durable.

**Old disks are found by what peers saw.** Each start is a run with a random id. Peers remember how far
they read in each, and say so in every message.

## Which rules earn their keep

Each rule was taken out in turn, and 10,000 schedules run at 7052a04.

| Without this rule | Schedules that break a promise |
| --- | --- |
| Compare the disk with what peers saw | 178 |
| Wait out the attempt bound on every start, and not only after a known loss | 14 |
| Only ready peers count towards a read | 2 |
| Peers learn the runs that they did not witness | 0; a scripted history in `OldDiskTest` fails |
| Hear out every peer that answers before becoming ready | 0 |

The last is nearly redundant, since a node already pulls while it waits. It stays because it matters
when that pulling is slow, which the simulation's small builds never are. Waiting on every start costs
2.5 s for each restart, against none for a disk that looks whole.

Sightings from before a node's last full recovery must be ignored. Counting them looks safer, but then
a node that has recovered is found behind again and again: 1,713 of 10,000 schedules lost
availability (an earlier schedule, at f3b257a).

## Wrong guesses

- **"A peer that has its data can vouch for a read."** So it was at 54d6627. Two schedules in 200,000
  showed a node on an old disk, still waiting out its start, telling a reader that it had nothing new.
  One fault gave a wrong "absent". Since bb57812 only ready peers count.
- **"The simulation covers old disks."** It restored 2,800 of them in 10,000 schedules, and passed with
  their detection switched off: pulling had nearly always put the entry on more than a bare majority.
  Faults have to be aimed. It now strikes right after an acknowledgement, and arranges for the entry to
  be missing from everyone else who is up.
- **"Store the chunks of a publish as they come."** The first half of a publish then filled the quota,
  and its second half was refused. Nothing is stored now until all is there.
- **"RocksDB recovers a prefix of the commits."** Its release notes for 6.14.6 say that gaps remain
  possible, and its options that track log files are off by default. With a record cut from the front of
  a log it opened without complaint. Each commit now replaces a mark, and two marks mean a gap.
- **"One mark is enough, and peers expose a missing end."** The black-box fault command, `lab faults`,
  broke both halves. With its manifest cut short, RocksDB opened with no tables and only the newest log,
  which held one mark and all the node's positions: the node was ready and called 6,600 saved entries
  absent for good. And a log damaged in the middle passed for a whole disk beside a stale peer. Our own
  test had damaged each file at one place, with all peers up to refill it. There is now a first mark that
  stays and a file with the last commit's number, and a test cuts and changes each kind of file throughout.
- The first run of a million schedules stopped at seed 890102, through a fault of the check: it looked
  for convergence 140 ms after a late publish had arrived. 9cde8b3 counts from the last arrival.
  A second run was cut off without a result, and a third, at 83292f1, passed.

## What remains

`lab faults` showed a wrong "absent" from a restored backup beside a peer that had been down throughout.
A copy of files has other inodes, so a node now notes them, and a copy must recover like a lost disk. It
may also settle for hearing every member, or moving all folders at once would need an operator. Change
times would catch more, but a `chown` at every start would look like a restore.

A snapshot of the device that no reachable peer can expose still looks whole, and no rule can tell. Requiring a majority of
the *other* nodes on every start would close that, but then three nodes with one dead could not
survive a restart of another. [guarantees.md](../docs/guarantees.md) states the exception.

## Assumptions about the libraries

| Assumption | Checked by |
| --- | --- |
| A RocksDB write with `sync` returns after `fdatasync` | The option's documentation. With `strace` delaying that call by 1 s, an acknowledgement took 1.47 s in place of 0.48 s. |
| A failed sync surfaces as an error of that write | With `strace` injecting EIO, nothing was acknowledged and the node exited with 1. |
| Point-in-time recovery stops at the first bad record | RocksDB's wiki page "WAL Recovery Modes", and `RocksDiskTest` |
| RocksDB loads its native code once, from the folder given | `NativeLibraryLoader`'s source, and `ProcessTest` |
| Netty wraps a direct buffer without copying it | The documentation of `Unpooled.wrappedBuffer` |
