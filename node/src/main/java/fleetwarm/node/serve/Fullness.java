package fleetwarm.node.serve;

import fleetwarm.node.replica.Quotas;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Scope;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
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

  static Fullness of(Collection<Holding> all, Scope scope, Resources room) {
    Quotas quotas = room.quotas;
    List<Holding> seen =
        all.stream().filter(build -> scope.admits(build.id().fingerprint())).toList();
    Stream<@Nullable String> ofServices =
        seen.stream()
            .filter(build -> build.bytes() > 0)
            .collect(Collectors.groupingBy(build -> Scope.ownerOf(build.id().fingerprint())))
            .values()
            .stream()
            .map(own -> quotas.whyServiceIsFull(bytesOf(own), own.get(0).id().fingerprint()));
    return new Fullness(
        quotas.whyNodeIsFull(bytesOf(all), room.spool.freeBytes()),
        Stream.concat(seen.stream().map(quotas::whyBuildIsFull), ofServices)
            .filter(Objects::nonNull)
            .sorted()
            .toList(),
        room.spool.isStarved());
  }

  private static long bytesOf(Collection<Holding> builds) {
    return builds.stream().mapToLong(Holding::bytes).sum();
  }

  /** Empty if there is room for everything. */
  String words() {
    Stream<String> general =
        Stream.of(node, packs ? "the disk has no room for packs" : null).filter(Objects::nonNull);
    return String.join("; ", Stream.concat(general, builds.stream()).limit(MAX_REASONS).toList());
  }
}
