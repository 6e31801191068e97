package fleetwarm.runtime.code;

/** A reference that means the same in every instance of a build. Unused parts are empty or zero. */
public record Symbol(Kind kind, String module, String name, String descriptor, int index) {
  /** What a symbol links to. */
  public enum Kind {
    NULL,
    MODULE,
    FIELD,
    /** The object in a static, read from the receiving process when it links. */
    STATIC_VALUE,
    ROUTINE,
    /** A string literal, by its index in the module's constant pool. */
    LITERAL,
    /** The routine behind an {@code invokedynamic}, by its index in the constant pool. */
    SITE
  }

  @Override
  public String toString() {
    String owner = module.replace('/', '.');
    return switch (kind) {
      case NULL -> "null";
      case MODULE -> owner;
      case FIELD, ROUTINE -> owner + "." + name + descriptor;
      case STATIC_VALUE -> "value of " + owner + "." + name;
      case LITERAL -> "literal " + owner + "#" + index;
      case SITE -> "site " + owner + "#" + index;
    };
  }
}
