package fleetwarm.lab.fuzz.program;

/** A program's source, and the histories of a process that publishes and one that consumes. */
public record Scenario(String source, History publisher, History consumer) {}
