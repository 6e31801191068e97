# A swapped link gave an instance another release's fingerprint

**Found by** a model tester, at 5a990681.

**Showed as.** A manifest named a link to a jar. It was set back to release 1 while the cache was away, and the running release 2 then installed release 1's entries.

**Cause.** Links were checked along the paths that the launch names, but only at one step of those that a manifest names or a folder holds.

**Fix.** Each link on the way to such code is checked, and each link behind it. One that is newer than the JVM makes the instance a build of its own.

**Cost.** A few `lstat` calls for each jar that a manifest names, and for each link in a folder of code.

**Test.** `faults/fingerprint/swapped-link-to-a-library-gives-another-builds-fingerprint`.
