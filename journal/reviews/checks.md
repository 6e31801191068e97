# Review of the test command

By a model that wrote none of it. The questions were whether a failure can go unseen, and whether a test was dropped or changed. It found no failure that the runner hides, and no test that the regrouping lost.

| Checked | Result |
| --- | --- |
| `./check` and `checks/`, read, with the runner's own tests run | A job that is wrong, broken, killed or late fails the run, unless it is open or in `unsteady.txt`. |
| The names of the cases against those at ad5bf258 | The regrouping lost none. Fourteen cases of `await` went later, with its sensors, and belong to that change's review. |
| The cases that cannot fail, against the old `open.txt` | No case that was enforced has stopped being so. |
| The regrouping's changes to scripts, by a filtered comparison of words | Only paths differ. Each deleted program has an identical copy. |
| The formatted C, by its tokens | Formatting changed only comments. Two files changed in substance with the store, and belong to that review. |
| Maven's two runs, by the logs of a full run | All 48 integration classes ran. If a module's unit tests fail, those of the modules after it are skipped, and the run fails. |
| `vote-outlives-a-rollback` | As strict. Only the place of the old release's build differs. |
| `own-capability-hides-a-guests-packages` | It compares with plain `java`, and its control shows that `access` refuses the folder. |
| The traps that now signal only a case's own children, read | As strict. They run after the verdict, send the same signals, and leave the exit status alone. |

Three things remain:

- The eleven cases in `unsteady.txt` cannot fail the run. Each steady test that the file names exists. Whether each would catch its bug was not tried.
- An open case that can no longer run is only counted, as before.
- The script for other traffic is a timing, and lies in `lib/`, so the command does not run it.
