# Review of expiry, reads by build, the twin mark and the nearest node

A model that had not written these changes (d2b2e99b, d5c84c1d, 66517b6b, d091d461 and ad7190b0) read them, and ran `expire` as a user would, against one node with real seeders. It had one core, so it put no load on them.

| Finding | How it was found |
| --- | --- |
| With a service's key, `expire` would take one of two builds of the newest release, such as that for another heap. | Run |
| A line `ledger never` lost to `*`, with only a warning, if the file began with a byte order mark, or the line had a colon or two services. | Run |
| A missing policy file was told as a Java exception's name. | Run |
| Builds with no name have no date, so after a rollback the newer release can expire. `--auto-seed` needs no name. | Read |
| ad5bf258's documented `retire --keep-last` drops nothing now for its documented names, such as `v42`, and still exits with 0. | Read |
| A readable commit mark is trusted even if its twin is higher. | Read |
| A region with one node sends its whole herd to that node's link. | Read |

Each went to the author. Reading `Backlog`, `Barriers` and `Laggards` showed no way for a read to miss a saved entry of its build.

**Changed tests.** The simulation's readers now check each build as its view arrives, against the moment when the whole read began. That is as strict for each build, and a planted bug that ignores the lag is listed for it to catch.
Five cases of `retire` got `--one-service`, and keep all their checks. They can no longer run against ad5bf258, which lacks that option.

## The relay

The same model ran a small service through one relay five times, and found nothing wrong. Answers were right, a start beside a frozen relay took its code, and bad addresses got clear errors. A start during a revocation took no code,
and running instances were counted. The packs were so small that the relay carried bytes in only three of the runs, so this says nothing of large packs or herds.

In the first run, a start after a purge received 42 entries, and in the other four none. A running instance can be chosen to seed after a purge, which would explain it. That run did not record who seeded, so this is not confirmed.
