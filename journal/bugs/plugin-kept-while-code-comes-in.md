# A plugin stayed loaded while code came in for another

**Found by** a model tester, by reading.

**Showed as.** Under G1 a dropped plugin was still loaded after six concurrent cycles, while the service replaced another one twice a second.

**Cause.** Looks [waited for the end of a marking](undeployed-plugin-kept-by-looks.md) only from three seconds after the last install, and each redeploy brought one.

**Fix.** From the first redeploy on they always wait.

**Cost.** Code for a plugin that is deployed during a marking comes after it.

**Test.** `faults/agent/plugin-kept-while-code-comes-in`.
