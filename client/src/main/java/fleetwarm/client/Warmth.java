package fleetwarm.client;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Phrase;

/** The state that an instance's polls name, for {@code status}. Any thread may call it. */
final class Warmth {
  private final Meters meters;
  private boolean awaitsDrop;
  private volatile boolean revoked;
  private volatile String told = "";
  private volatile String byShare = "";
  private volatile String name = "";
  private volatile String difference = "";

  Warmth(Meters meters) {
    this.meters = meters;
  }

  /** Takes the runtime's own word, which outranks its share. */
  void tell(String state) {
    told = state;
  }

  void seeded(double share) {
    boolean isEnough = 100 * share >= Note.SEEDED_PERCENT;
    byShare = isEnough ? Census.WARM : "some work runs outside saved code";
  }

  void name(String ofBuild) {
    name = ofBuild;
  }

  /** Takes how the build differs from one that has entries. */
  void explainUnseeded(String words) {
    difference = words;
  }

  /** Whether the pack is here, and neither the cache nor this instance has had any code. */
  boolean isUnseeded() {
    return meters.bootNs != 0
        && meters.received.get() + meters.left.get() + meters.saved.get() == 0;
  }

  /** Takes the news of the revocation. */
  synchronized void awaitDrop() {
    awaitsDrop = true;
  }

  /** A drop confirms nothing before that news, as more code may come. */
  synchronized void noteDrop() {
    revoked = awaitsDrop;
    byShare = "";
  }

  boolean isRevoked() {
    return revoked;
  }

  String state() {
    if (revoked) {
      return Census.REVOKED;
    } else if (meters.bootNs == 0) {
      return "downloading the pack";
    } else if (told.equals(Census.NO_ROOM_TO_SEED)) {
      return isUnseeded() ? told + Census.naming(name) : told;
    } else if (told.startsWith(Census.CANNOT_SEED)) {
      return Phrase.of(told); // That is why the build has no entries. A note tells its name.
    }
    return Phrase.of(isUnseeded() ? whileUnseeded() : told.isEmpty() ? byShare : told);
  }

  private String whileUnseeded() {
    return difference.isEmpty()
        ? "the build has no entries" + Census.naming(name)
        : "no entries" + Census.naming(name) + "; " + difference;
  }
}
