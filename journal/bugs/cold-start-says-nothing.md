# Two kinds of cold start said nothing

**Found by** a model tester, at 5a990681.

**Showed as.** An instance with no cache named, and one whose processor refused every entry, printed no line.

**Cause.** The first was told only to a seeder, and the second only to the nodes.

**Fix.** Each has its line. The second comes once three samples in a row have rejections and no install, since a warm start can have that for a moment. A line for more rejections than installs also came beside an agent that keeps rewriting classes, so an instance that has taken some code tells only the nodes. With `--auto-seed` and a reader's key, the line still asks for a seeder without blaming the key.

**Cost.** A JVM that is meant to run without a cache prints one line, unless `--cache` or the variable is given as empty.

**Test.** `faults/agent/cold-start-says-nothing`.
