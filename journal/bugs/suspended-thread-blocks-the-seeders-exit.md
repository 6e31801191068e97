# A suspended thread blocked a seeder's exit

**Found by** a model tester. It came with the fix for [work after the exit](seeder-works-on-after-its-exit.md).

**Showed as.** A seeder stood for 10 s and halted with status 0, with no statistics and no share.

**Cause.** A thread of the service was suspended with the lock of the JDK's common `Cleaner`, which our files and inflaters need.

**Fix.** That lock's holder is let go.

**Cost.** It runs a moment longer.

**Test.** `faults/seeder/suspended-thread-blocks-the-seeders-exit`.
