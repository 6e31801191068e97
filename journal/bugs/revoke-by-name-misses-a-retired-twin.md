# revoke-by-name-misses-a-retired-twin (open)

**Found by** a model.

**Shows as.** If one of a release's two builds has been retired, revoke of its name exits with 0 while that build's instances keep their shared code.

Class: W (a false success)

Takes: plain use: a release is retired while an instance still runs, and another of its instances starts with `--auto-seed` and a heap that makes another build.

Promise: O26: `revoke` "covers all builds of a name, counts instances, and exits with 1 if some keep the code". docs/retiring.md says that retiring takes no code out, "so to get rid of bad code, revoke it".

Shows: `revoke pay-1` says "0 of 0 instances in touch" and exits with 0, while an instance with `--name pay-1` is in touch and stays warm. Without the retire it drops its code.

Cause: a retire drops the build's names, and a running instance does not add its name again. `RevokeCommand.buildsIn` goes by stored names alone, and looks at no followed build that has none.

**Fix.** None yet.

**Test.** `faults/cluster/revoke-by-name-misses-a-retired-twin`, which is expected to fail.
