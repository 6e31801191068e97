# A species in a record was still hidden from a seeder's C2

**Found by** a model tester, on [the fix for a species in a static](seeder-loses-vector-instructions.md).

**Showed as.** A seeder lost its vector instructions and gave other numbers, if another hot method read an `int` of the constant record that held the species.

**Cause.** That method's compile had no constant of the Vector API, so the record's static was hidden.

**Fix.** The search for such constants looks into records, four deep.

**Cost.** A method that has such a record as a constant is not shared.

**Test.** `faults/secrets/species-in-a-record-is-hidden`.
