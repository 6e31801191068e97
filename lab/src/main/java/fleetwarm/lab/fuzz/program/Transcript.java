package fleetwarm.lab.fuzz.program;

/**
 * What a process printed. Responses are lines of {@code out}. Programs print to {@code err} what
 * may differ from the stock JVM, such as identity hashes.
 */
public record Transcript(String out, String err) {}
