# An instance that reads a large pack over a thin link while a seeder publishes goes on taking code for many seconds after a revoke (open)

**Found by** a model tester, at 160ad050.

O25. Late: revoked code is handed out and downloaded for 7 to 15 s.

Trigger: an instance reads a pack of over 4 MiB on a thin link (500 kB/s), and a seeder saves 10 MB meanwhile. The instance is in touch throughout.

Cause: only an answer's head tells of a revocation, so `SidePolls` asks once a second beside a long download. Past 4 MiB those same polls bring entries. `SidePolls.step` makes no other while one is being read, and `Turn.feed` sends all that was saved since the instance's start in one answer. Both connections are then in long answers, and nothing hears the revocation until one ends.

4 of 4 with one address, control 0 of 4. With three thin addresses, a move for speed can bring a head: one run was 3.3 s late, and one in time.

**Test.** `faults/client/revoke-is-not-heard-beside-a-long-side-poll`, an expected failure.
