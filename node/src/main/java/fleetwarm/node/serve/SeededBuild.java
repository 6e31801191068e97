package fleetwarm.node.serve;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Traits;
import java.util.Comparator;
import java.util.stream.Stream;

/** A build with what its seeders said of it, to compare with one that has no entries. */
record SeededBuild(NodeStatus.Build status, Traits traits) {
  /**
   * The builds must be of the same service. Of equally near builds it takes the one that was named
   * last, and then the largest.
   */
  static Answer.Nearest nearest(Request.Nearest request, Stream<SeededBuild> builds) {
    return builds
        .filter(build -> build.status.entries() > 0 && build.traits.hasParts())
        .filter(build -> !build.status.fingerprint().equals(request.fingerprint()))
        .min(
            Comparator.comparing(SeededBuild::traits, request.traits()::compareDistance)
                .thenComparingLong(build -> -build.status.notes().lastNamedAtS())
                .thenComparingLong(build -> -build.status.entries()))
        .map(SeededBuild::answer)
        .orElse(new Answer.Nearest(request.fingerprint(), "", Traits.NONE));
  }

  private Answer.Nearest answer() {
    String name = status.notes().names().stream().findFirst().orElse("");
    return new Answer.Nearest(status.fingerprint(), name, traits);
  }
}
