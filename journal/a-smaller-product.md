# Why the product did not shrink

The product had 115,983 lines at cd585b2e, and about 4,400 more shortly before 0.7. It was meant to be smaller. This counts them:

```sh
git grep -c '' COMMIT -- '*/src/main/*' '*/src/agent/*' ':!lab' ':!samples' ':!examples'
```

Most of the growth is features: the nodes' `serve` package (1,015 lines), receivers by context (1,010), savings and measuring (680), `vm` (661), `secrets` (572), `install` (474), `packaging` (425) and `memory` (316).

## What was searched

We guessed that a round of redesigns had left dead and doubled code behind. That was wrong. Two models looked for what could go without a change that users notice.

| Search | Result |
| --- | --- |
| A walk over the class files from the entry points | About 200 unreached lines beside the embedding API. The lab, tests or cases use nearly all, and 25 had no user. |
| Two searches for copies, with names blanked | No run of over 24 lines in the first. The longest of the second are the two JDKs' descriptions, and most others are alike by chance. |
| Reading about 40,000 lines: `app`, `codec`, the commands, `protocol`, part of the client and half of `hotspot` | With the walk, under 200 lines |
| Reading the rest of the node, `runtime`, `optimizer`, `sharing`, the launcher, and `hotspot`'s `capture`, `secrets`, `heritage`, `receiver` and `packaging` | 44 lines |

The last 44 were these:

- A node's lookup of a host, the checksum of its store's files and its answer to a malformed request were each written more than once.
- Four constructors and a constant served only tests.
- Three constants were never read, and two methods had parameters that never varied.

## What was left

- A node still asks whether a peer takes several builds in one batch, which takes about 25 lines. Every release since 0.5 does. But several cases run a node of 0.3 or 0.4 beside new ones, and the question is also a round trip whose removal would change the timing of pulls.
- What remains of `--purge` reads stored votes and epochs, or serves clients of 0.6. What remains of `--lift` and `--aot` is the error that says what to do.
- `Body.setBranchCounts` serves only a test, which has no other way to replace a profile.
- One class for all system calls would save nothing: 20 calls in 9 files each keep one constant.

## Features whose removal would reach the goal

None was tried. The lines are those of whole files, without their hooks elsewhere, and some rows share files.

| Feature | Lines | Users would lose | They would gain |
| --- | --- | --- | --- |
| The small runtime's `serve`, and `explain --instance` | 1,200 | HTTP on the small runtime, which the brief may require | One hand-written HTTP server less |
| The small runtime's prepared builds and training run | 770 | Start time, on the small runtime only | No `prepare -cp` |
| The small runtime's `check` | 330 | A list of what the guest library lacks | |
| The whole small runtime | 20,000 | What the brief requires | |
| The relay | 1,800 | One download of a pack for a host or zone | One process and one way of reading less |
| Seeding by evidence (`--while`, `--requests`, `--batch`, `vouch`, `await --run`) | 1,250 | Seeding in a pipeline, and of batch jobs. `--auto-seed` stays. | Five options less |
| `savings`, controls and repair | 1,600 | The measured gain, and the repair of a slow build | No instance is cold on purpose |
| [Receivers by context](receivers-by-context.md) | 1,000 | 2 to 4% of the steady speed | Three hooks less |
| `expire`, and the order of releases | 1,000 | Policies. `retire --unused-for --keep-last` stays, and needs about 200 of these lines. | |
| `members add` and `members remove` | 1,100 | Growing a cluster while it serves | |
| JDK 21 | 840 and its branches | JDK 21 | |
| Talking to 0.6: counts of purges, old fields of confirmations, `agent.jar`, errors for removed options | About 200, estimated | Nothing, once the release after 0.7 is out | |
| `Slot.turnToSeed`, `isSupplied`, `publish` and `rest`, and `Sharing.unwanted` | About 45 | Calls that are in the released Javadoc, and that the manual does not describe | |

The first three rows and the relay come to 4,100 lines. That is nearly the goal, and leaves the stock JVM's speed alone. Each takes away a documented feature, so all stayed.
