# A method that our thread made hot deadlocked with a transformer

**Found by** `faults/seeder/seeder-deadlocks-with-a-transformer`, in one of three full runs of the cases. Eight such seeders at a time on four cores hung 4 times in 96.

**Showed as.** The seeder never printed its first line, and did not end on SIGTERM.

**Cause.** The thread that makes a method hot asks C2 for it, and HotSpot first has it load the classes in the method's descriptor, used or not. In all four thread dumps ours had made `Buffer.session`
hot, and was loading its result's class through the transformer. No list of the classes that our code uses has those. An instance had the bug too.

**Fix.** `OwnRequests` hooks that request, and drops one of our threads' that would load a class. Nothing is hidden, so other agents see the class when the service loads it.

**Cost.** Such a method stays in C1's code until a thread of the service's asks for it. One more hook in every instance, which runs at each request for a compile.

**Limits.** The hook needs the symbol table, so it goes in when a node has answered. Until then our threads ran no such method, in a census with a dead cache and 150 scrapes of the metrics.

**What failed.** Hiding all our threads' loads [leaves classes unwoven](weaver-misses-jdk-class-of-the-agents.md).

**Test.** `faults/agent/hot-jdk-method-loads-classes` lowers the thresholds, so that it comes at once. Before, it named six classes.
