# A stale jar's `VerifyError` stops one method of a guest (open)

**Found by** a model developer, as what is left of [an earlier case](guest-differs-in-its-errors.md).

**Shows as.** An uncalled method takes one class for another that it no longer extends. `java` refuses its whole class, and a guest runs the other methods. All tiers agree, and `fleetwarm check` reports it.

**What failed.** [Verifying every class](../linking.md#verification) gives `java`'s answer, and took a start from 674 to 918 ms. Checking each routine ahead needs its bytecode decoded, which is the work that a warm start saves.

**Test.** `faults/small/stale-jar-stops-one-method`, which is expected to fail.
