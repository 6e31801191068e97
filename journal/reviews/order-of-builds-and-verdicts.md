# Order of builds, and verdicts

A model wrote this review of b15c2560, fc974dd8, db501d9c and 894d3f06, in 30 minutes on an overloaded machine. All runs had one node.

## Found

| Case | Right in 5a990681 |
| --- | --- |
| `seeding/restarted-seeder-reopens-a-finished-build` | yes |
| `seeding/another-cohort-revives-a-mended-failure` | yes |
| `seeding/await-misses-a-seeder-with-piped-arguments` | yes |
| `cluster/failed-seeder-expires-the-last-seeded-build` | no |

The manual's `vouch` and then `await` is now a race without `--run` or `--latest`. It failed in one of two tries, and has no case.

## Changed tests, by reading their diffs

| Test | As strict as before? |
| --- | --- |
| `ElectionTest` | Its assertions are: it only gains tests. |
| `SimElection` | Not quite. All nodes read one stamp at once, even while cut off, and no write of it fails. So the old tests of partitions get help that real nodes lack. |
| `PipelineTest`, `SeedingIT` | Yes. `--latest` is the old behaviour. `assertNotSeeded` lacks it, but checks the reason. |
| `lib/seeding.sh`, `lib/cluster/rig.py`, `lib/operator/rig.py` | Yes. The variable also keeps an expected failure from coming for the wrong reason. But few cases now run the default. |
| `await-without-a-run-passes-early` | Yes. It unsets the variable. |
| `child-jvm-becomes-a-seeder`, `child-jvm-seeds-under-the-services-name` | Yes. `Helper` needs a hot method of its own to be able to pass `await` wrongly. |

These only gain the variable, and are as strict: `links-multiply-the-hashing`, `injected-agent-ignores-options`, `name-is-garbled-in-the-c-locale`, `flag-text-reaches-the-cache`, `await-fails-after-a-step-that-cannot-seed`, `await-follows-the-exit-status`, `await-passes-after-a-full-heap`, `await-passes-for-a-long-boot`, `await-passes-for-changed-files`, `await-passes-for-failed-constructor`, `await-passes-for-guest-that-never-served`, `await-passes-for-seeder-that-never-served`, `cut-off-seeder-loses-its-kept-share`, `cut-peers-lose-a-seeders-share`, `failed-instance-undoes-the-seeding`.

## Also tried

- A seeder, `await` and `status` of 5a990681 work with a new node. The new `await` and `expire` handle that seeder's build.
- A `--batch` job whose only hot code is a loop of 20 million rounds in `main` fails `await` ("none of its own code was hot"), in 5a990681 too.

## Not tried

- Failing nodes, a data folder of 5a990681, and stamps at a full quota.
- `Newest` leaves out builds with no code, so the build named last may expire if it is empty.
- The watcher of `--while` is killed but not reaped, so a seeder that is process 1 may keep a zombie.
