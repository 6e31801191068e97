# A species in a lambda was still hidden from a seeder's C2

**Found by** a model tester, on [the fix for a species in a record](species-in-a-record-is-hidden.md).

**Showed as.** A seeder ran over ten times slower and gave other numbers, if another hot method read a constant record whose lambda had captured the species.

**Cause.** C2 trusts the finals of hidden classes as it does a record's, but the search for the Vector API's constants looked only into records.

**Fix.** It looks into objects of hidden classes too. A species in `List.of`, in a `StableValue` or more than four deep is not found; nobody has tried those.

**Cost.** A method that has such a lambda as a constant is not shared.

**Test.** `faults/secrets/species-in-a-lambda-is-hidden`.
