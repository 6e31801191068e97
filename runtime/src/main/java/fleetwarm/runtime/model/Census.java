package fleetwarm.runtime.model;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds up the {@link Sizes} of all that a guest can reach. Guest thread only. */
public final class Census {
  /** A rough census counts a smaller string, box or primitive array once for each reference. */
  private static final int SMALL_BYTES = 256;

  private final int mark;
  private final boolean exact;
  private final ArrayDeque<@Nullable Object[]> unvisited = new ArrayDeque<>();

  /** The host's own values have no room for a mark. */
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private long stockBytes;
  private long hostBytes;

  /**
   * Counts from the statics and the given roots.
   *
   * @param exact false for a rough census, which is much quicker and may count too much
   */
  public Census(Modules modules, List<@Nullable Object[]> roots, boolean exact) {
    this.mark = ++modules.censuses;
    this.exact = exact;
    unvisited.addAll(roots);
    for (GuestModule module : modules.all()) {
      // The library's statics are set when a module loads, which the optimizer may bring about.
      for (int i = 0; i < module.fields.length && !module.isLibrary(); i++) {
        visit(module.fields[i].ref());
      }
    }
    while (!unvisited.isEmpty()) {
      for (Object value : unvisited.removeLast()) {
        visit(value);
      }
    }
  }

  public long stockBytes() {
    return stockBytes;
  }

  public long hostBytes() {
    return hostBytes;
  }

  private void visit(@Nullable Object value) {
    if (value instanceof GuestObject object) {
      if (object.mark != mark) {
        object.mark = mark;
        add(Sizes.onStock(object), Sizes.onHost(object));
        follow(object.refs);
      }
    } else if (value instanceof GuestArray array) {
      if (array.mark != mark) {
        array.mark = mark;
        int length = array.elements.length;
        add(Sizes.arrayOnStock(array.module, length), Sizes.arrayOnHost(array.module, length));
        follow(array.elements);
      }
    } else if (value != null) {
      long atMost = Sizes.ofResult(value);
      if ((!exact && atMost < SMALL_BYTES) || seen.add(value)) {
        long bytes = exact ? Sizes.ofHostValue(value) : atMost;
        add(bytes, bytes);
      }
    }
  }

  private void add(long onStock, long onHost) {
    stockBytes += onStock;
    hostBytes += onHost;
  }

  private void follow(@Nullable Object[] references) {
    if (references.length > 0) {
      unvisited.add(references);
    }
  }
}
