# Code that is saved after a retire lacks its traits, and escapes a pin

**Found by** a model tester, at 74232d59.

**Promise:** O11 and O47. A pin holds all builds of its release, later ones too.

**Severity:** loss. `retire` drops a build of a pinned release, and exits with 0.

**Trigger:** a client with traits and no name starts warm, its build is retired, and it then publishes for the first time. The case uses a `KeyedCache`. By reading, a guest of the small runtime with no `--name` does the same.

**Cause:** `Announcer.saw` takes the traits in the pack as stored. Only a client that has a name or watches the epoch asks for that early, so `learnEpoch` takes the new epoch for the first, and the traits are never sent. The nodes then cannot tell the build's release. By reading, any client saves its first batch after a retire without traits, since `MajoritySender.deliver` sends the same parcel again in the new epoch. They follow at once, unless it dies.

**Seen:** 3 of 3. In the control a new process saves the retired build again, and the pin holds it.

**Fix.** A publisher sends its traits and name [with all its code](code-in-a-new-cluster-lacks-its-name.md). A note that it has seen goes as it is, so a crowd stores no more of them.

**Test.** `faults/client/code-after-a-retire-lacks-its-traits`, which failed before the fix.
