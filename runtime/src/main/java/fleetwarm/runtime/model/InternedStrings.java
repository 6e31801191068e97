package fleetwarm.runtime.model;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The guest's one string for each text. Guest thread only.
 *
 * <p>{@code s.intern() == s} tells whether an earlier string of that text has been collected. The
 * latest strings are kept alive, so that the answer depends on the collector only for a guest that
 * has interned megabytes since.
 */
public final class InternedStrings {
  private static final int RECENT_BYTES = 4 << 20;
  private static final int BYTES_PER_ENTRY = 128;

  /** These live as long as their modules, and so spare the collector a weak reference each. */
  private final Map<String, String> literals = new HashMap<>();

  private final Map<String, WeakReference<String>> others = new WeakHashMap<>();
  private final ArrayDeque<String> recent = new ArrayDeque<>();
  private long recentBytes;

  /** Interns a text of the build, for good. */
  public String literal(String text) {
    String held = held(text);
    String string = held != null ? held : text;
    String earlier = literals.putIfAbsent(text, string);
    return earlier != null ? earlier : string;
  }

  /** Interns any text, at least for as long as the guest holds the result. */
  public String intern(String text) {
    String literal = literals.get(text);
    String earlier = literal != null ? literal : held(text);
    if (earlier != null) {
      return earlier;
    }
    others.put(text, new WeakReference<>(text));
    recent.add(text);
    recentBytes += bytes(text);
    while (recentBytes > RECENT_BYTES) {
      recentBytes -= bytes(recent.remove());
    }
    return text;
  }

  private static long bytes(String text) {
    return BYTES_PER_ENTRY + 2L * text.length();
  }

  private @Nullable String held(String text) {
    WeakReference<String> known = others.isEmpty() ? null : others.get(text);
    return known == null ? null : known.get();
  }
}
