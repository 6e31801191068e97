# Checking the store before each acknowledgement

## The problem

RocksDB writes to the files that it has open, and their syncs succeed, whatever has happened to their names. So a node whose files were deleted, rotated or cut acknowledged
publishes that its next start dropped. About ten bugs were of this kind. Each fix added a look at an inode, a size or a folder's time, up to a second apart.

Three stayed open, and no further look could close them. RocksDB appended to its manifest at the old offset, so a manifest that was cut soon had its full size again.
It also closed tables to stay within a number of descriptors, and a table that is deleted and closed is gone.

## Options

| Design | Result |
| --- | --- |
| Look more often | Not built. A cut can always come just before the append. |
| A new manifest for each change, and all tables open | In a scratch build, a cut between two writes of a new manifest still lost a save. |
| The same, with a check of all files before each acknowledgement (chosen) | All the cases pass. |
| Keep appending, and verify the manifest's checksums | Not built. It finds cuts, but a whole copy in the manifest's place looks sound until the next flush has deleted the log. |
| Let RocksDB judge, by opening the store again for reading | Not built. It would replay up to 32 MiB of log for each commit. |
| Hear of changes from inotify | Not built at first; see [a large store](#a-large-store). It would save the look at each table, but Linux gives a user 128 watchers by default, and it misses changes from other machines. |

## How the check works

It reads by name what the next start would read: the log, from the last record that it saw; `CURRENT`; the whole manifest; and the size of each table.
RocksDB's Java library cannot verify a log or a manifest, so `Records` checks their checksums.

Since no manifest is ever appended to, one flush replaces every file but the tables. So the node now mends a damaged manifest or `CURRENT`, where it used to ask for a restart.
It does not flush if a read fails, as that would stop it. It only refuses publishes until the read succeeds.

A publish of entries that the node has already pulled writes nothing. It used to be acknowledged on the last look, and now waits for a check of its own.
An idle node checks four times a second, but only to mend early and to keep `/ready` true.

## Costs

| Tables | A store of about | CPU time of one check |
| --- | --- | --- |
| 13 | 100 MB | 0.3 ms |
| 130 | 1 GB | 0.5 ms |
| 2,600 | 20 GB | 8.2 ms |

These are medians of 600 checks, on small tables and a loaded machine. All publishes of one commit share a check. At 2,600 tables, each flush or compaction also writes a manifest of 1 MB, with three more syncs.
If that matters, larger tables are the first thing to try.

All tables being open takes descriptors. Refusing to start without enough for the whole quota would have stopped every node under `ulimit -n 4096`, however small its store.
So a node lowers its quota to what fits, and refuses to start only if the tables that it has do not fit.

## A large store

At 400 GB there would be about 35,000 tables, and by extrapolation a commit would take 80 ms or more. The gate is 5.

| Option | Result |
| --- | --- |
| Larger tables alone | They do not become few. In a model at 1/512 of the size, tables of 512 MiB left 2,562 at 231 GB, and each byte was written 10.7 times in place of about 6. RocksDB cuts tables between builds, and never joins small ones. |
| The folder's time of change | Not built. It misses a table that is cut. |
| inotify, with the whole look as its fallback (chosen) | See below. |
| Tables that double with each level, from 2 GiB on (chosen as well) | In the model, 2,794 tables at 60 GB in place of 8,767. Each byte is written 6.8 times in place of 5.8, and the largest compaction is 155 MB in place of 76. |

The two objections to inotify above have answers. Only a store of 128 tables takes a watch, and one that gets none looks at everything, as before. And it looks at everything every 10 s, for what the kernel does not hear of. If it then finds a table with a link, as after `cp -al`, it does without the watch until none has one.

Java gets the kernel's news on a thread of its own, so they come late. Each commit therefore makes a file with a new name, and waits to hear of that. It still reads the logs. It reads the rest only if `CURRENT`, the manifest or a listed table is among the news, or the news are incomplete.

| Tables | A commit before: median; p99 (ms) | Now |
| --- | --- | --- |
| 100, without a watch | 1.2 to 1.9; 3.7 to 5.3 | 1.3 to 1.9; 3.6 to 4.4 |
| 2,000 | 11.4 to 11.5; 23 to 25 | 0.8 to 0.9; 4.3 to 4.6 |
| 4,800 | 23 to 25; 47 to 54 | 0.8; 3.2 to 4.2 |

These are two or three alternating runs of 600 commits of 100 bytes, with tiny tables on a crowded machine. Its limit on open files allowed no more tables. The first commit after each flush or compaction still looks at every table, and costs what all did before. No real store of 400 GB was made.

Nineteen cases of `faults/disk` that spoil a running node's files or fill its disk also passed in a build that watches every store. As they are, their stores are too small for a watch, so `InventoryTest` repeats their faults with one.

## Appending after all

RocksDB calls a `max_manifest_space_amp_pct` of 0 fit only for tests, for the writes that it costs. So 100 was tried, which keeps the manifest, and so each check, within about twice its least size.

| `max_manifest_space_amp_pct` | Three cases that cut or replace the manifest or `CURRENT` | A whole copy in the manifest's place, and a kill as the next flush deletes its log |
| --- | --- | --- |
| 0 (kept) | Pass | The node came back, in 3 of 3 runs |
| 100 | Pass | The store was set aside with all its saves, in 3 of 3 runs |

The passing cases made it look safe. The second column is now `faults/disk/copied-manifest-loses-saves-at-a-crash`.

With any value above 0, one flush also no longer mends a manifest. It takes as many as let the manifest reach its limit, and the Java library cannot lower the value in an open store. So the setting stays until the tables are fewer, and with it the manifest of 1 MB for each flush at 20 GB.

## A table that is deleted while it is written

RocksDB opens a new table by its name once it has written it. If that failed, it refused all commits, so the node stopped and closed the deleted tables that its peers needed.
`faults/disk/table-deleted-while-it-is-written` lost every entry that way. A node cannot just serve on without commits, since it must store a restarted peer's incarnation.

The Java library can neither resume nor overrule the error. Without `paranoid_checks` RocksDB goes on, but it would then also skip a log that it cannot read at a start, and the option cannot be changed while the store is open.
So a start opens the store twice: with the checks to recover it, and without them to run. The node hears of each background failure and stops as before, unless it lacks files.
The second opening costs a start its syncs again. With syncs of 13 s, `faults/disk/slow-disk-never-opens` takes 204 s.

## What is left

- Damage inside a table that keeps its size is found by the next read of that block, or by the scrubber, and [is mended](mending-tables.md) if it is small. Reading every table for each commit is not possible.

## Wrong guesses

- The aim was to delete more than was added. `Presence` and the opening of tables went, but the check is about as long as what it replaced.
- The script that cuts a manifest just before a write passed at once, and showed nothing: it now cut a new manifest that was still empty. It cuts before the second write instead.
