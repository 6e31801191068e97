package fleetwarm.lab.fuzz.program;

import java.util.List;
import java.util.Map;

/** What the check of some programs exercised, and what went wrong. */
public record Findings(Map<String, Long> counts, List<String> faults) {}
