package fleetwarm.runtime.model;

import org.jspecify.annotations.Nullable;

/**
 * A string literal. It is interned when the guest first evaluates it and not when code that holds
 * it is linked, because {@code String.intern} can tell the difference.
 */
public final class Literal {
  private final Modules modules;
  private final String text;
  private @Nullable String interned;

  Literal(Modules modules, String text) {
    this.modules = modules;
    this.text = text;
  }

  public @Nullable String valueIfEvaluated() {
    return interned;
  }

  /** Evaluates the literal. Guest thread only. */
  public String value() {
    String value = interned;
    if (value == null) {
      value = modules.strings.literal(text);
      interned = value;
    }
    return value;
  }
}
