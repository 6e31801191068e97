# A socket that we had closed read as ended by its peer

**Found by** a full run, in which `SystemSocketsTest.close_idleOrWaiting_leavesNoDescriptor` failed once.

**Showed as.** A read gave -1, where `java.net` throws.

**Cause.** Closing a socket that is in use shuts it down. If that came just before the reader's `recv`, the call gave 0, and only a wait looked whether we had closed it. This was found by reading.

**Fix.** A read that gets nothing looks too.

**Cost.** None is known. It was not timed.

**Test.** That test, which meets the race only now and then.
