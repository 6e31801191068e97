# `await` failed for a large pool of NIO2's

**Found by** CI, on 32 cores. On three the case had passed ten times.

**Showed as.** A server on `AsynchronousSocketChannel` stayed at 0% under 200 requests a second.

**Cause.** Each look must find threads awake that have done some of the work. NIO2 has a thread for each core, of which one waits for input, and that one has done too little.

**Fix.** While sockets keep receiving, a thread that has read since the last look counts as awake.

**Cost.** Beside three or more health checks a second, a timer that reads as often counts as work.

**Test.** `faults/seeding/await-counts-each-way-of-input`, on many cores.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
