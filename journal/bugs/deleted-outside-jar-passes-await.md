# A deleted jar from outside the build passed `await`

**Found by** a model tester, at 5a990681.

**Showed as.** A service copied an undeclared jar beside its own, loaded a class from it and deleted it. `await` passed, and two releases were one build.

**Cause.** `Strays` passed any absent file in a folder where it had found covered code, for the sake of containers that delete their copies.

**Fix.** An absent archive passes only if it was covered at an earlier look, or if it lay in such a folder and a root has an archive of its name.

**Cost.** A service that copies a root's jar under another name and deletes it at once now needs `--not-code` for that folder.

**Left.** [A later fix](deleted-namesake-passes-await.md) compares the classes too.

**Test.** `faults/fingerprint/deleted-outside-jar-passes-await` and `StraysTest`.
