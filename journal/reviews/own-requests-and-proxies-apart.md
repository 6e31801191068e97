# A review of c81b939b, 09cb3592, cf894c28 and f2ddc02f

By a model that wrote none of them, by reading alone. Of cf894c28 it read most of the lab's changes. No wrong answer, leak or crash was found.

## An instance's own requests to C2, and the lab

- A dropped request takes the exit that such requests already had, and only for the agent's threads. A thread of the service asks again. The commit adds no test that shows the drop.
- The switch is set before the receiver is made. If that throws, it stays on, which can only slow the agent's own threads.
- A pair leaves out the twin's compilers but not the other JVM's. That counts against fleetwarm, and makes its speeds not quite comparable with earlier ones.
- The lab ends a seeding once the compilers work a twentieth of the wall time. A seeder that is starved of CPU could pass that early.
- `--keep` knows a variant by its name alone, as its help says. A folder that outlives a change of the code mixes old readings with new.

These change no fault test.

## The record's proxies in many processes

**The test is as strict as before.** Its rules, limits, loads, seeds and faults are untouched, and the proxies run the same code. Their lag still excuses nothing, and a proxy that ends fails the run.
The reviewer wrote the node code that this test judges.

- Faster proxies let the clients send more, so the load is no lighter.
- A route's connections close up to 10 ms after it has moved. The readiness watcher goes by the new target at once.
- Each caller's route to a member has its own words in the mapped file, and a rate of none is stored as 0, which the pump reads as before.
- The old rig also delayed every path at once, by accident. No rule depended on that.
