package fleetwarm.node.serve;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node lacks room for, in words for its operator.
 *
 * @param node why it takes no entries at all, or null
 * @param builds why it takes none of some builds or services
 * @param packs whether it has lately refused to write a pack or a feed
 */
public record Fullness(@Nullable String node, List<String> builds, boolean packs) {
  private static final int MAX_REASONS = 4;

  /** Empty if there is room for everything. */
  String words() {
    Stream<String> general =
        Stream.of(node, packs ? "the disk has no room for packs" : null).filter(Objects::nonNull);
    return String.join("; ", Stream.concat(general, builds.stream()).limit(MAX_REASONS).toList());
  }
}
