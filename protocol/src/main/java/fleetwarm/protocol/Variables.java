package fleetwarm.protocol;

import java.util.Objects;
import java.util.function.UnaryOperator;

/** Gives an environment variable's value, or the empty string. */
public final class Variables implements UnaryOperator<String> {
  @Override
  public String apply(String name) {
    return Objects.requireNonNullElse(System.getenv(name), "");
  }
}
