# The agent closed jars under another agent's thread

**Found by** a model tester, on that fix.

**Showed as.** "zip file closed" in 12 of 50 starts, beside an earlier agent whose jar is on the class path.

**Cause.** [The fix for jars that were opened too soon](agent-opens-all-jars-before-main.md) closed them, and told of an earlier agent only by the length of the path.

**Fix.** The jars are dropped and not closed.

**Cost.** Their descriptors last until a collection.

**Test.** `faults/agent/rewind-closes-jars-under-another-agent`.
