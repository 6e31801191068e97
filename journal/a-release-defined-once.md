# A release, defined once

## The problem

Four classes each had a rule for which builds are one release, and the testers' cases showed them disagree. A pin was shared only in a tool's first survey. A revocation was applied only as a publish came in. So the order of arrival decided what held.

## The definition

A release is one owner's code under one name, or under none. `Release` derives it from a build's notes, on the nodes and in the tools alike. It answers two questions. What takes something away needs `isThatOf`, which is sure. What keeps something needs only `mayHold`, which includes every doubt.

| What a build has told | Its release |
| --- | --- |
| Code and name in its traits | Those |
| Code in its traits, and names in notes (cd585b2e) | One for each name |
| Code alone | That code with no name |
| No code, and a name with a version that tells its service | That name |
| Anything else | Not known. A pin goes by the name, and `revoke` takes the build alone. |

## Where the facts lie

| Option | Verdict |
| --- | --- |
| Apply a revocation in the store, whenever a stand-in or traits arrive | Not built. A stand-in's arrival would read the traits of all its owner's builds on the replica's thread, and a start after a rollback would need the same pass. |
| Look it up at each answer, and then store the build's own revocation | Chosen. Earlier nodes and a retire still get the stored one. |
| A pin in a stand-in too | Not built. Nodes of 160ad050 refuse it, and an earlier `unpin` would exit with 0 and leave it. Stored pins would need a second form for good. |
| A pin in the release's builds, which nodes consult for a retire | Chosen. A pinned build cannot go, so the fact lasts. |
| Refuse every pin of an owner while any of its builds is held | Not built. A long `expire` would starve pins. |

A read waits only for its own build's entries, so a stand-in could lag behind it. A revocation's name follows from its fingerprint, so a node now stores it on reading that name.

A pin, the pinned build's traits and a twin's traits can lie on three majorities with no node in common. So a node takes a pin only after it has pulled all of that build, and then two majorities are enough. Each node tells a retire the numbers of the twins' pins, and the highest counts. At first a node decided alone, which [a full one could not](bugs/full-node-keeps-an-unpinned-release.md).

## The simulation

`ReleaseSimulationTest` runs the real nodes and the commands' real choices under the usual faults. A model knows each release as it really is, and what each command has promised. To see that it finds the bugs, each fix was undone in a copy of the sources, for the first 150 schedules.

| Undone | Schedules that broke a promise |
| --- | --- |
| Pins know releases with no name in their traits | 68 |
| Pins reach twins, by the tool and by the nodes | 21 |
| The same, by the nodes alone | 4 |
| A launcher names no program | 14 |
| The look-up at each answer, for the old one at a publish | 72, some of which are of the next row's kind too |
| `revoke` knows releases with no name in their traits | 28 |

With all of the fixes below, 5,000 schedules kept every promise. Before those, one of 1,350 schedules broke a promise: a `revoke` took two programs of one bare version. A node that lacked a build's traits had told an empty main class, which hid the real one. That came from dating such builds by their first name, in this same change, and is fixed.

One of the next 2,000 found [code that was served before its traits were heeded](bugs/code-is-served-before-its-traits.md). That fix changed the schedules, and one then found [a late stamp](bugs/late-stamp-expires-the-newest-release.md).

An older test found another mistake of this change. Nodes built packs for the stand-in that lists retired releases, and counted it against quotas that no retire could free.

## What it costs

One node held 5,000 builds, on three shared cores of a crowded machine. The figures are seconds of CPU time in three runs each, and the versions did not take turns.

| Command | Node, 642e7c48 | Node, after | Tool, 642e7c48 | Tool, after |
| --- | --- | --- | --- | --- |
| `status` | 0.15 to 0.22 | 0.19 to 0.28 | 2.0 to 2.8 | 2.1 to 2.4 |
| `expire --dry-run` | 0.14 to 0.23 | 0.23 to 0.31 | 3.0 to 3.2 | 3.0 to 3.9 |
| `retire NAME` | 0.14 to 0.18 | 0.19 to 0.24 | 0.8 to 0.9 | 1.1 |

## What is left

- An agent of cd585b2e sends its traits after its first code. A later build of a revoked release is served until they come, and for good if no instance ever sends them.
- The list of launchers is a list. One that it lacks counts as a program.
