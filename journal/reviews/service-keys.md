# Review: a key for each service

A model that wrote none of this change read it, and tried it with the real commands on one node. It did not try forged frames, and only read the derivation of keys.

## What held

- `keygen` refuses bad names, another service's key and a reader's key, and leaves no file.
- Another service, also one whose name differs only in case, sees nothing of a build in `status` or in its cold start's message. Nor does a reader of ad5bf258.
- A reader cannot pin or retire, and `--service` does not widen a key. The tools of ad5bf258 refuse a service's key file.
- A service over its quota saves nothing, and `await` says why. It can still pin and retire, and another service seeds meanwhile.

## Findings

In each, `retire --keep-last 1 --dry-run` chose a service's only build. All four are fixed, as a second run of the same commands showed.

1. With a service's key, the build of a probe that had inherited `--seed` took the one place.
2. Two programs that the small runtime of ad5bf258 had seeded, as `v5` and `v7`, counted as one, since neither has a main class in its notes.
3. `team-7-pay` and `team-7-shop` counted as one, since all that follows a number was taken for the version.
4. Two services counted as one if their main class was that of an unlisted container, or of the JDK's launcher for source files.

## The changed tests

| Test | Verdict |
| --- | --- |
| `old-tools-see-upgraded-cache-as-down` | As strict: only the source of the old launcher changed. It can no longer run on ad5bf258, as its seeder now needs `--batch`. |
| `deployment-files-run` | As strict, and it now covers a service's keys. |
| `lib/operator/rig.py` | It only gains a mode and a function. |
| `SimFollower` | It checks the same, and the pack's key too. The added choice changes each seed's schedule. |
| `key-reaches-another-service`, `rolling-upgrade-under-load` | New, and they passed. The second later got bursts in place of a steady load. Its checks are the same, and publishes are in flight at each stop, but only a trickle meets a node that is slow to start. |
| `keep-last-spans-all-services` | Unchanged. It passes, and is wrong on ad5bf258. |
| `rotation-doubles-the-packs` | Unchanged. It passes. It could not run on ad5bf258 from this checkout, and the reason was not looked into. |
