package fleetwarm.runtime.model;

import fleetwarm.runtime.PublicNames;
import org.jspecify.annotations.Nullable;

/**
 * Finds the statics whose values come from the build alone. Only those may be folded and claimed.
 *
 * <p>It follows no single value. Running code is either <em>clean</em> or <em>exposed</em>, and a
 * static is private if exposed code stored it. Ordinary code is always exposed, as it holds
 * requests. An initializer takes no arguments, so it starts clean. It and all that it calls stay
 * clean until they read a setting that was given, a clock, an identity hash, a private or rewritten
 * static, or an object that exposed code may have changed.
 *
 * <p>For the last, time is cut into <em>eras</em>: a new one begins whenever exposed code starts or
 * goes on after clean code. An object in a static is clean only in the era in which it was stored.
 */
public final class Provenance {
  /** Stands in place of an era in a static that exposed code stored. */
  static final int PRIVATE = -1;

  private final PublicNames names;
  private boolean clean;
  private int era;

  public Provenance(PublicNames names) {
    this.names = names;
  }

  /** Tells whether reads of statics have to be reported. */
  public boolean isClean() {
    return clean;
  }

  /** Starts an initialization, and returns what its {@link #endInitialization} needs. */
  public int beginInitialization() {
    int outer = clean ? era : PRIVATE;
    clean = true;
    return outer;
  }

  /** The outer code stays clean only if the inner did, since they may hold the same objects. */
  public void endInitialization(int outer) {
    if (outer != era) {
      expose();
    }
  }

  /**
   * The running initializer has no locals and no operands, so it has forgotten all that it read.
   */
  public void forget() {
    clean = true;
  }

  /** The running code has read something from outside the build. */
  public void expose() {
    if (clean) {
      clean = false;
      era++;
    }
  }

  /** The running code has read a setting or an environment variable that was given. */
  public void readSetting(String name) {
    if (clean && !names.coversSetting(name)) {
      expose();
    }
  }

  public void readStatic(Field field) {
    boolean fromBuild =
        field.era != PRIVATE && !field.written && (field.era == era || isImmutable(field.ref()));
    if (!fromBuild && !isDeclaredPublic(field)) {
      expose();
    }
  }

  /** Returns the era of a value that is stored into a static now, or {@link #PRIVATE}. */
  int eraOfStore(Field field) {
    return clean || isDeclaredPublic(field) ? era : PRIVATE;
  }

  private boolean isDeclaredPublic(Field field) {
    return field.module.isLibrary()
        || (!names.patterns().isEmpty()
            && names.coversStatic(field.module.toString(), field.name()));
  }

  private static boolean isImmutable(@Nullable Object value) {
    return value == null
        || value instanceof String
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof Character
        || value instanceof GuestModule;
  }
}
