package fleetwarm.node.store;

import fleetwarm.protocol.Hash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Items known to be on the disk, to save reading it: every entry names the same few parts, and
 * every peer lists the same new entries. When the young generation is full, the old one is
 * forgotten.
 */
final class RecentItems {
  private static final int GENERATION_SIZE = 65_536;
  private static final int MAX_BUILDS = 4;
  private static final int MAX_ABSENT = 32_768;

  private final Map<BuildId, Set<Hash>> parts = new HashMap<>();
  private final Set<Item> absent = new HashSet<>();
  private Set<Item> young = new HashSet<>();
  private Set<Item> old = new HashSet<>();

  /**
   * The parts that the caller has found in a build, for it to add to. They are asked for most by
   * far, and stand apart so that they stay in the processor's cache.
   */
  Set<Hash> partsOf(BuildId build) {
    if (parts.size() > MAX_BUILDS) {
      parts.clear();
    }
    Set<Hash> known = parts.computeIfAbsent(build, first -> new HashSet<>());
    if (known.size() > GENERATION_SIZE) {
      known.clear();
    }
    return known;
  }

  boolean contains(Item item) {
    return young.contains(item) || old.contains(item);
  }

  /** A new item is asked for several times before it is put. */
  boolean isAbsent(Item item) {
    return absent.contains(item);
  }

  void noteAbsent(Item item) {
    if (absent.size() == MAX_ABSENT) {
      absent.clear();
    }
    absent.add(item);
  }

  /** Call for each item that is put, before it is durable. */
  void notePut(Item item) {
    absent.remove(item);
  }

  void add(Item item) {
    if (young.size() == GENERATION_SIZE) {
      old = young;
      young = new HashSet<>();
    }
    young.add(item);
  }
}
