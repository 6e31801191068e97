package fleetwarm.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Where class files come from. Names are internal, such as {@code a/b/C$D}. Calls come from the
 * guest thread and the compile thread, but never at the same time.
 */
public interface ClassSource {
  /** Returns a class of the build, exactly as it was fingerprinted. */
  byte @Nullable [] buildClass(String internalName);

  /** Tells whether a class of the build is known ahead to need no verification. */
  default boolean isSelfContained(String internalName) {
    return false;
  }

  /** Returns a class from the plugin path. Asked only for names that the build lacks. */
  byte @Nullable [] pluginClass(String internalName);
}
