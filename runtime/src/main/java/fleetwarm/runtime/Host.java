package fleetwarm.runtime;

import java.io.PrintStream;
import java.util.Map;

/** What a guest can see of the world outside, and which of it may be shared with its fleet. */
public record Host(
    Map<String, String> properties,
    Map<String, String> environment,
    PrintStream out,
    PrintStream err,
    PublicNames publicNames) {

  public Host(
      Map<String, String> properties,
      Map<String, String> environment,
      PrintStream out,
      PrintStream err) {
    this(properties, environment, out, err, PublicNames.NONE);
  }
}
