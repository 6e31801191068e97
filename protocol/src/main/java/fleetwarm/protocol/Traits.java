package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a fingerprint as names and values, the most telling first. They explain why two
 * builds differ, and no claim relies on them. Whoever can read the build can read them.
 */
public final class Traits {
  public static final Traits NONE = new Traits(Map.of());

  /** The trait that tells programs apart. It is no part of the fingerprint. */
  public static final String MAIN_CLASS = "main class";

  /** The digest of the build's code. */
  public static final String CODE = "code";

  /** The trait that names the kind of processor, on the stock JVM. */
  public static final String PROCESSOR = "processor";

  /** The release's name. A build lacks this trait unless its fingerprint holds a name. */
  public static final String NAME = "--name";

  private static final int MAX_COUNT = 128;
  private static final int NAME_CHARS = 80;

  private final Map<String, String> values;

  private Traits(Map<String, String> values) {
    this.values = values;
  }

  /** Keeps the first 128 in the map's order, each name and value as a {@link Phrase}. */
  public static Traits of(Map<String, String> traits) {
    Map<String, String> kept = new LinkedHashMap<>();
    for (Map.Entry<String, String> trait : traits.entrySet()) {
      keep(trait.getKey(), trait.getValue(), kept);
    }
    return new Traits(kept);
  }

  /** Reads what {@link #text} wrote. Any other text gives some traits too, within the bounds. */
  public static Traits parse(String text) {
    Map<String, String> kept = new LinkedHashMap<>();
    for (String line : text.split("\n", MAX_COUNT + 1)) {
      int tab = line.indexOf('\t');
      if (tab >= 0) {
        keep(line.substring(0, tab), line.substring(tab + 1), kept);
      }
    }
    return new Traits(kept);
  }

  private static void keep(String name, String value, Map<String, String> kept) {
    if (kept.size() < MAX_COUNT) {
      kept.put(Phrase.of(name, NAME_CHARS), Phrase.of(value));
    }
  }

  /** A line for each, with a tab between its name and its value. */
  public String text() {
    StringBuilder text = new StringBuilder();
    for (Map.Entry<String, String> trait : values.entrySet()) {
      text.append(trait.getKey()).append('\t').append(trait.getValue()).append('\n');
    }
    return text.toString();
  }

  public boolean isEmpty() {
    return values.isEmpty();
  }

  /** Whether they can explain a fingerprint. Those that only tell a program's release cannot. */
  public boolean hasParts() {
    return values.containsKey(MAIN_CLASS)
        ? !List.of(MAIN_CLASS, CODE, NAME).containsAll(values.keySet())
        : !isEmpty();
  }

  public @Nullable String get(String name) {
    return values.get(name);
  }

  /** What is the same for the builds of one release, whatever their JVMs. It may be empty. */
  public String release() {
    String name = values.get(NAME);
    return values.getOrDefault(CODE, "") + (name == null ? "" : releaseNamed(name));
  }

  /** Stands for a release of this name whose code is not known. A trait has it as a phrase. */
  public static String releaseNamed(String name) {
    return " " + Hash.of(Phrase.of(name).getBytes(UTF_8)).prefix();
  }

  /** Whether a {@link #release} is of builds whose fingerprints hold a name. */
  public static boolean isNamed(String release) {
    return release.contains(" ");
  }

  /** The names whose values differ, in this order, and then those that only the other has. */
  public List<String> differences(Traits other) {
    List<String> names = new ArrayList<>();
    for (String name : values.keySet()) {
      if (!agreesOn(name, other)) {
        names.add(name);
      }
    }
    for (String name : other.values.keySet()) {
      if (!values.containsKey(name)) {
        names.add(name);
      }
    }
    return names;
  }

  /**
   * Negative if {@code one} is nearer to these than {@code other} is. The first trait decides on
   * which only one of them agrees: the same code with another heap is nearer than the reverse.
   */
  public int compareDistance(Traits one, Traits other) {
    for (String name : values.keySet()) {
      if (agreesOn(name, one) != agreesOn(name, other)) {
        return agreesOn(name, one) ? -1 : 1;
      }
    }
    return differences(one).size() - differences(other).size();
  }

  private boolean agreesOn(String name, Traits other) {
    return Objects.equals(get(name), other.get(name));
  }
}
