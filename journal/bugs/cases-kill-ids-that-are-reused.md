# Three cases signalled process ids that they had given up

**Found by** a model, looking for why the node of `faults/agent/agent-threads-start-jdk-classes` refused a connection in one run of 30.

**Showed as.** Only that run. Its logs are gone, so this is a suspect and no proven cause.

**Cause.** Three cases killed two nodes and waited for them, and up to a minute later their clean-up signalled the same ids again. A busy machine had used all ids within minutes, and to signal a thread's id ends its whole process.

**Fix.** They forget each id once they have waited for it. `common.sh` and `run-all` signal only what still runs.

**Cost.** None.

**Test.** None shows it. The three cases pass as before.
