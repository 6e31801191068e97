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
| Hear of changes from inotify | Not built. It would save the look at each table, but Linux gives a user 128 watchers by default, and it misses changes from other machines. |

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
