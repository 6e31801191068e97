package fleetwarm.hotspot.secrets;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells how much of a static's value follows from the build alone, and so may be published. */
public final class Publicity {
  /** Each level includes those before it. */
  public enum Level {
    /** The value may come from outside the build, or differ between processes. */
    PRIVATE,
    /** An array whose length follows from the build, though its elements may not. */
    LENGTH,
    /**
     * Which object it is follows from the build: its class, and an enum constant's name and
     * ordinal. So does each element of an array. Other fields may not.
     */
    VALUE,
    /**
     * So does all that C2 can fold from it, through final and stable fields and the elements of
     * stable arrays. Public primitives, strings and boxes have this level. It never covers what the
     * caller must hide wherever it is met: identity hashes that the JDK keeps in fields, the order
     * of a salted table, and the fields of a {@code Class}.
     */
    DEEP
  }

  private final Patterns patterns;
  private final Provenance provenance;
  private final Statics statics;

  /** The operator's patterns name classes, or statics as {@code CLASS.FIELD}; * is a wildcard. */
  public Publicity(ClassFiles files, List<String> operatorPatterns) {
    patterns = new Patterns(operatorPatterns);
    provenance = new Provenance(files, patterns);
    statics = new Statics(provenance, patterns);
  }

  /** The holder must declare the field, and its initializer must have ended normally. */
  public Level of(Class<?> holder, String staticField) {
    return statics.kindOf(holder, staticField).level;
  }

  /** The same for a static that was found to hold an object, which may be its enum's constant. */
  public Level of(Class<?> holder, String staticField, @Nullable Object value) {
    Level level = of(holder, staticField);
    return level == Level.PRIVATE && statics.isEnumConstant(holder, staticField, value)
        ? Level.VALUE
        : level;
  }

  /**
   * Tells whether a final field of a public object is public too. Frameworks fill those of ordinary
   * classes and enums through reflection.
   */
  public boolean isAsConstructed(Class<?> holder, String field) {
    return holder.isRecord()
        || holder.isHidden()
        || JdkStatics.isJdk(holder)
        || patterns.cover(holder, field);
  }

  /** Shares this one's class files, and lets the classes travel that the operator has named. */
  public Provenance provenance() {
    return provenance;
  }
}
