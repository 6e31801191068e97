package fleetwarm.node.store;

import java.util.HashSet;
import java.util.Set;

/**
 * Items known to be on the disk, to save reading it: every entry names the same few parts, and
 * every peer lists the same new entries. When the young generation is full, the old one is
 * forgotten.
 */
final class RecentItems {
  private static final int GENERATION_SIZE = 65_536;

  private Set<Item> young = new HashSet<>();
  private Set<Item> old = new HashSet<>();

  boolean contains(Item item) {
    return young.contains(item) || old.contains(item);
  }

  void add(Item item) {
    if (young.size() == GENERATION_SIZE) {
      old = young;
      young = new HashSet<>();
    }
    young.add(item);
  }
}
