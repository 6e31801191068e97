# A later compile of C1's displaced shared code for good

**Found by** one failure of `faults/claims/late-c1-displaces-shared-code` on loaded cores. With all of that case on one core it showed in 5 of the 9 starts that had a displacement.

**Cause.** We told a displacement from a trap by the compile's number, which had to be earlier than the shared code's. But a call that is still in the interpreter at the install can ask for C1 just afterwards.

**Wrong guess.** We first blamed a look that falls between the drop of the old code and the setting of the new, now that the drop wakes the agent. That gap is real and is closed, but 10 of 27 such starts still failed.

**Fix.** A hook in `ciEnv::register_method` notes the number of the code that a compile drops. All 17 starts with a displacement, of 168, then got their code back.
