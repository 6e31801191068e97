# Nans keep their bits

**Showed as.** Each kind of arithmetic gives the interpreter's NaN in shared code, whether or not the seeder has met NaNs.

A model wrote this second case for [another bug](nan-bits-differ.md), whose file has the cause, the fix and its cost. It failed without that fix.

**Test.** `faults/claims/nans-keep-their-bits`.
