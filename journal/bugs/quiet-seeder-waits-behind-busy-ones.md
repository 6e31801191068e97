# A quiet seeder's save waited behind busy ones

**Found by** a model, in the runs of [pacing publishes](../pacing-publishes.md).

**Showed as.** Under overload a quiet build's save could take 10 s.

**Cause.** Publishes of over 16 KiB waited in one queue, and were refused after a second or when it was full. Each try was a lottery.

**Fix.** Half of the bytes go to the smallest publishes, and a full queue refuses its largest. The other half still goes to the oldest: in an order by size alone, a large entry would wait for as long as the overload lasts.

**Cost.** While small publishes fill their half, large ones get half of the pace.

**Test.** `PublishPacerTest.submit_aQuietSeeder...`.
