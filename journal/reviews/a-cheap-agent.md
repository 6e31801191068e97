# Review of the agent's hooks on events

A model that did not write them read c630dad8, 0470f5b2, fcee525a and 89292ef6, and ran a small program of its own against them. It found no wrong answer.

| Looked at | Result |
| --- | --- |
| A hook wakes the agent while it holds the VM's locks | No deadlock: a parked thread holds its own lock only while it needs none of the VM's. |
| Digests share one buffer | Sound. No digest starts inside another, and none relies on zeros in the buffer. |
| The changes to `faults/lib/start-delay` | They only add a kind of bad cache and a figure, so it is as strict. |
| A class that is first used after 12 s of idling; also with `-Xbatch`, and with a code cache of 32 MB | Its code went in after 21 to 82 ms, on a loaded machine. |
| The same after 20 unrelated class loads in 40 s | 737 ms. Events that bring nothing switch the wake-up off, and it stays off until a look finds something. That is no worse than before the hooks. |

Two faults were found by reading, and sent to the author:

- An event could lengthen a pause that the arrival of entries had just shortened, by up to a second.
- The alarm was not cleared at the end if it had begun to ring, so a hook could wake a thread that was gone.
