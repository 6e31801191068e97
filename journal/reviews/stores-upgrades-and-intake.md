# Review: stores, upgrades and intake

A model wrote this. It read the changes to `node/`, `protocol/` and `client/` since 5a990681. Each run was made once, on a busy machine.

## Found

- `faults/keys/crowded-status-hides-builds-from-the-tools`
- `faults/disk/old-store-without-a-commit-counts-as-damaged`, seen with three releases

## Held

- `rolling-upgrade-under-load`, changed to start from 5a990681, with old and new clients.
- Killed clusters of three of d6c36f9, e0f0cbc, ad5bf258 and 5a990681, empty or with seeded, named, pinned and retired builds, and for the last revoked ones. The status is the same afterwards, old instances start warm, and the stores go back and forth.
- Old and new `pin` and `unpin` in turn, beside a new `revoke`. The `unpin` of the first two is refused, as before. Old nodes count the new notes as entries.
- 50 s of publishes and retires: the search for damage raised no false alarm.
- SIGTERM before a starting node answers, four times: status 0.

## A lead, seen once

120 clients each published 2 MB at 150 kB/s, and none was saved in 70 s. With 20 or 50 clients all were. `BodyBudget` lets a young body displace one that is nearly whole, which may be the cause. It was not repeated, nor run with 120 against 5a990681, and the test's proxy is not ruled out.

## Not run

A filled store of 47fac62, notes of `vouch` and attachments across an upgrade, backups, rotation, quotas, metrics, failed flushes and `KeyedCache`. By reading, a full budget also closes slow downloads of packs, which frees next to nothing, and a crowded status lowers `service_stored_bytes`.
