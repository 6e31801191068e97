# A joined chain skipped an agent's change

**Found by** a model tester.

**Showed as.** Shared code printed a number that an agent masks in `AbstractStringBuilder.append`.

**Cause.** Only the replaced methods were claimed, and not those that they call.

**Fix.** A hook notes that a compile has joined a chain. `capture/Builders` then claims and lists all that those methods reach in the builders and in `String`. If the seeder's own copy of one of these classes is redefined, it joins no more chains. The first version refused all such code by mistake, as C2 had no record of those methods. The fuzzer showed that, and the case now demands cached code.

**Cost.** More claims for such entries. What lies behind other intrinsics, or in other classes such as `StringLatin1`, is still not claimed.

**Test.** `faults/claims/joined-chain-skips-a-redefinition`.
