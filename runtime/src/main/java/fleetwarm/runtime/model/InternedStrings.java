package fleetwarm.runtime.model;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** The guest's one string for each text. Guest thread only. */
public final class InternedStrings {
  /** These live as long as their modules, and so spare the collector a weak reference each. */
  private final Map<String, String> literals = new HashMap<>();

  private final Map<String, WeakReference<String>> others = new WeakHashMap<>();

  /** Interns a text of the build, for good. */
  public String literal(String text) {
    String held = held(text);
    String string = held != null ? held : text;
    String earlier = literals.putIfAbsent(text, string);
    return earlier != null ? earlier : string;
  }

  /** Interns any text, for as long as the guest holds the result. */
  public String intern(String text) {
    String literal = literals.get(text);
    String earlier = literal != null ? literal : held(text);
    if (earlier != null) {
      return earlier;
    }
    others.put(text, new WeakReference<>(text));
    return text;
  }

  private @Nullable String held(String text) {
    WeakReference<String> known = others.isEmpty() ? null : others.get(text);
    return known == null ? null : known.get();
  }
}
