# An overflow in `get` fills the heap

**Found by** a model tester.

**Showed as.** After one `StackOverflowError` within `KeyedCache.get`, nothing was saved any more, and the publisher filled the heap.

**Cause.** `Schedule.add` overflowed between storing a publish and giving it its place. It could then not be removed, so `due` copied it at each round.

**Fix.** Each change of the schedule first finds its place, and is then made by a method that calls nothing. A publish whose time changes moves without leaving the schedule.

**Cost.** None was measured. An overflow at the wrong call can still leave one publish out of order, or out of the outbox's count of bytes.

**Test.** `ScheduleTest`, and `faults/client/overflow-in-get-fills-the-heap`, whose verdict rests on the clock.
