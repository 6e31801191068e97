# If the disk refuses the entries, the whole pack stays in memory

**Found by** a model tester, at ba4501d7.

**B1, B9. Crash.** A warm instance is killed under a limit that leaves plain `java` a tenth spare, which is what `docs/memory.md` asks for.

**Trigger.** The folder suits when the instance starts, but a later write is refused. The case uses `ulimit -f`. A disk with 1,030 MiB free does the same, since the instance's own file takes it below 1 GiB. By reading, so do a disk that fills while an instance waits for its seeder, a quota, and a policy that refuses to create the file.

**Cause.** `NativeMemory.plan` asks `ScratchFile.hasRoom` once, and then allows 192 MiB of entries. When `NativeBlocks.moveToFile` fails, the chunk stays in memory, and neither the budget nor `isCramped` changes. `Thrift` gives entries back only with under 48 MiB left, and looks at most five times a second, which is too late for a heap that fills quickly.

**Seen.** In a real group of version 1 with 356 MiB and a pack of 60 MB, the service ended with 137 under either trigger, and with 0 where the disk took the entries. The release before kept every pack in memory, so this is a gap in that fix.

**Fix.** While the last write has failed, `NativeMemory` is full once it holds what the budget allows without a disk. Entries and claims are then left out as they arrive, `Thrift` cuts the entries down, and the instance goes on as one with no disk.

**Test.** `faults/agent/refused-scratch-file-keeps-the-whole-pack`.

**Cost.** If the claims alone fill that memory, the instance takes no more code until a write succeeds.
