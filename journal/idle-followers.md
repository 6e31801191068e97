# Idle followers

## The problem

A follower asked again every 500 ms, so that it would notice a paused node in time for the promise of 2 s. Four thousand of them cost five
nodes 8,000 sealed requests a second. The target was 0.2 cores.

## Options

Five nodes on six cores of a loaded AMD EPYC machine, over loopback, 140 s after their start, one run each. The figures in
brackets leave out the JVM's optimizing compiler, which was still at work.

| Design | Cores | A paused node is noticed after |
| --- | --- | --- |
| No followers | 0.13 | |
| Polls of 20 s, with a heartbeat every 500 ms (chosen) | 0.37 (0.27) | 0.8 s, as before |
| The same, every 1,000 ms | 0.21 (0.20) | 1.3 s |
| No heartbeats; each follower waits at three of the five nodes | 0.30 (0.20) | It need not be, but a dead connection goes unnoticed for 20 s |

The last was not built in the client. It was timed as 12,000 followers without heartbeats, and the others by changing one constant.

On a quiet machine, three alternating runs each, the old polls took 0.71 to 0.92 cores, and heartbeats 0.41 to 0.46 after 40 s. So the target is missed.

## Why this one

A heartbeat every second comes within reach of the target, but leaves 0.7 s of the promise for a whole node's followers to move, perhaps past a
second failed node. That slack is worth a tenth of a core.

A heartbeat is an interim HTTP response, unsealed, so it costs one write. It is sent only after a majority has answered within 300 ms. A
node that is cut off or has a slow link therefore falls silent, and its followers leave. With that condition removed, the simulation
finds a late follower within 100 schedules.

## Wrong guesses

Sealing and parsing were expected to be nearly all of the cost. The write alone takes about 13 µs here, since on loopback the sender also pays for
the receiver's side. And a node that does little warms up slowly: its compiler was still busy after two minutes.
