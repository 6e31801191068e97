# Our jar stayed on the class path behind an earlier agent

**Found by** a model tester.

**Showed as.** With another agent in `JAVA_TOOL_OPTIONS`, the service found our manifest.

**Cause.** The class path must not be rewound behind an earlier agent, and the jar was removed only as part of that.

**Fix.** There the jar alone is removed, with its loader.

**Cost.** None.

**Test.** `faults/launcher/agent-jar-stays-behind-an-earlier-agent`.
