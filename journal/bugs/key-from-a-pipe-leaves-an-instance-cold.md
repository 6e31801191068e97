# A key from a pipe left an instance cold

**Found by** a model tester.

**Showed as.** With `--key-file <(command)`, an instance stayed cold and said that the file held no key.

**Cause.** `CacheOptions.key` read the file at each call, and a start calls it more than once.

**Fix.** What is no regular file is read once, and its key or its error is kept. A regular file is still read anew, since it may have been rotated.

**Cost.** None that shows. A process that the instance starts, such as the one that publishes an AOT cache, still finds the pipe empty.

**Test.** `faults/keys/key-from-a-pipe-leaves-an-instance-cold`, which failed without the fix.
