# Each new thread of C2's cost a seeder 4 MB of address space

**Found by** a model reviewer, by reading.

**Showed as.** Nothing so far. HotSpot starts and ends C2's threads as the work comes, so a seeder under a limit on its address space would have run out in the end.

**Cause.** A thread's trace gave its pages back when the thread ended, and kept its mapping, since the reader may still look at an offer.

**Fix.** The next thread takes that mapping over. To the reader, that is like one thread's next compile.

**Cost.** One page for each spare trace.

**Test.** `TracesTest`.
