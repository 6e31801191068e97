# The flight recorder's timing of methods broke the agent

**Found by** a model tester.

**Showed as.** With `method-timing=::<clinit>` or `::<init>`, warnings went to the service's standard output, and the agent failed with a `NoSuchFieldError`.

**Cause.** The recorder rewrites classes on a path of its own, from which ours were not hidden. We did not find out why fields were lost there.

**Fix.** The build marks all the agent's methods as synthetic, and the recorder leaves such methods alone.

**Cost.** Six bytes for each method.

**Test.** `faults/agent/jfr-method-timing-breaks-the-agent`, which the tester saw fail without the fix.
