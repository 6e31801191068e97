package fleetwarm.runtime;

import java.io.PrintStream;
import java.util.Map;

/** What a guest can see of the world outside: its settings and its two output streams. */
public record Host(
    Map<String, String> properties,
    Map<String, String> environment,
    PrintStream out,
    PrintStream err) {}
