# A listener worked on after a seeder's exit

**Found by** a model tester.

**Showed as.** A listener for collections ran for as long as the seeder compiled.

**Cause.** The VM's thread for notifications was taken for a native agent's, and spared.

**Fix.** It is suspended too.

**Cost.** None.

**Test.** `faults/seeder/listener-works-on-after-exit`.
