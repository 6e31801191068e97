# One large pack made every node unready

**Found by** a model tester.

**How it showed.** On nearly full disks, one instance of a large build made all nodes unready, and a small build got no pack.

**Cause.** The large pack took all the room, and any refusal ended readiness.

**Fix.** Small packs and feeds have room of their own. A node is unready only if a small pack finds none.

**What failed.** At first that room was counted from zero. On many cores the large pack was whole before the disk filled, and so had taken it. That is also why the case's control had often failed.

**Cost.** None is known. It was not timed.

**Test.** `faults/disk/one-large-pack-makes-a-node-unready`.
