# One large pack made every node unready

**Found by** a model tester.

**How it showed.** On nearly full disks, one instance of a large build made all nodes unready, and a small build got no pack.

**Cause.** The large pack took all the room, and any refusal ended readiness.

**Fix.** Small packs and feeds have room of their own. A node is unready only if a small pack finds none.

**Test.** `faults/disk/one-large-pack-makes-a-node-unready`.
