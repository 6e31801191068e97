# key-from-a-pipe-leaves-an-instance-cold (open)

**Found by** a model.

**Shows as.** An instance whose key comes through a pipe, as with bash's --key-file <(command), stays cold and says that the file holds no key.

Class: P (another broken promise)

Takes: an unusual setting or program

Promise: J13, the line on standard error gives the cause and a remedy. The manual neither promises pipes nor rules them out.

Shows: The instance stays cold, and says that the file holds no key. So does one of 748aea34. `prepare --fetch` takes such a pipe.

Cause: `CacheOptions.key` reads the file anew at each call, and a start calls it more than once.

**Fix.** None yet.

**Test.** `faults/keys/key-from-a-pipe-leaves-an-instance-cold`, which is expected to fail.
