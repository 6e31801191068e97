# Old tests that changed with the fixes to descriptors and starts

A model that wrote none of these changes read them. It asked whether each old test is as strict as before. 9b458421, 4b3108e7 and 4f8395d7 change no old test.

| Commit | Test | As strict? |
| --- | --- | --- |
| 0f63a4a0 | `DeletionsTest` | Yes. It gains two tests and a helper. |
| 8b57f963 | `StraysTest` | Yes. But the old tests pass `ClassSum.UNKNOWN`, which any class matches, so only the new one compares sums. |
| 574ba7e3 | `CommandsTest`, `MusterTest` | Yes. No assertion changes. |
| 996e8bd2 | `old-drafts-stop-a-chosen-seeders-aot-cache` | Yes for its bug, with which no file is ever made. Its waits grow from 70 and 15 s to 240 and 120 s, so it no longer notices a slow maker. |
| f7675fa7 | `bare-start-differs-or-stays-cold` | Yes for its bug. The method now runs before the wait, and must still get code. |
| 66ae1a19 | The same | Stricter. It silences two tags of the log in place of all. |
| f7675fa7 | `JvmOptionsIT` | Slightly weaker: see below. |
| f7675fa7, 4d0d0b7a | `Races` | Yes. The second commit takes out the conflict markers of the first, and the file is as it was. |
| 4d0d0b7a | `AotIT` | Stricter for the class path, weaker for the module path: see below. |
| e72bbce5 | `helm-chart-rolls-out` | Stricter. The old comparison stays, and an unsized pod is added. |
| e72bbce5 | `heap-of-31-gb-is-another-build` | Stricter. The old check stays, and both sides of each border are added. |

**`JvmOptionsIT`.** The change has a reason: plain `java` prints four `[error][cds]` lines with times for such a command, and a run through fleetwarm printed the same four. But `-Xlog:disable` would also hide a warning that only our options cause. `-Xlog:cds*=off,aot*=off`, as in 66ae1a19, hides less.

**`AotIT`.** The new expectation follows docs/aot.md. But for `-p`, only the absence of a complaint now shows that the cache is used, so a launcher that left it out silently would pass that step. `used_cache_for_the_jdk` in `faults/lib/launcher/aot.sh` makes the positive check for the fault cases.

## What the new tests miss

Each of these cases passes with 748aea34 and fails now.

- `DeletionsTest` loads the class before the fingerprint is taken. One that comes later goes unseen: `swapped-link-hides-a-folder-of-classes`.
- `StraysTest` has no generated class: `generated-class-of-a-deleted-copy-stops-a-seeder`.
- The case for systemd's filter takes the list of the host that runs it: `older-systemd-filter-kills-an-instance`.
