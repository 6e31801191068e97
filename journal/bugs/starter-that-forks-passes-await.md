# A starter that forks passes `await`

**Found by** a model tester.

**Showed as.** The launched JVM only started the server as a child. `await` passed with none of the server's code.

**Cause.** The JDK's methods, which the agent makes hot, counted as saved code.

**Fix.** A seeder with no hot code of its own and a running child JVM fails, and says why. That check alone did not mend the case, as a hot method of our own agent counted as the service's. It no longer does, for `--batch` either. A starter whose own code gets hot fails too, if the child has used more CPU time than it has. So does a service whose helper JVM does most of its work, which is the cost. The last step of the case failed without that.

**Cost.** Such a seeder now fails.

**Test.** `faults/seeding/starter-that-forks-passes-await`
