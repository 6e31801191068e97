# Nans keep their bits

**Showed as.** Each kind of arithmetic gives the interpreter's NaN in shared code, whether or not the seeder has met NaNs.

A model wrote this second case for [another bug](nan-bits-differ.md), whose file has the cause and the fix. It failed without that fix.

**Cost.** Shared code tests each floating-point result, and floating-point code with vectors is not shared. The other file has the times.

**Test.** `faults/claims/nans-keep-their-bits`.
