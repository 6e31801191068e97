# A fetch reads a piped key twice

**Found by** a model tester.

**Shows as.** With its key in a pipe, `--fetch` deletes a purged AOT cache and gets no new one. With a named pipe it waits for a second writer.

**Cause.** `fetch` in `prepare.c` starts one JVM to ask and another to download, and each reads the key. bd6ffca1 fails too.

**Test.** `faults/aot/fetch-reads-a-piped-key-twice`, which is expected to fail.

**Fix.** `--aot` was [deleted](../one-way-in.md), and this case with it.
