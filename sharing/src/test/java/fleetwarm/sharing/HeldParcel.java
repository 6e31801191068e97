package fleetwarm.sharing;

/** A draft in an outbox that a test empties. */
final class HeldParcel implements Transport.Parcel {
  final Draft draft;
  long notBeforeNs;
  boolean withdrawn;
  boolean saved;

  HeldParcel(Draft draft, long notBeforeNs) {
    this.draft = draft;
    this.notBeforeNs = notBeforeNs;
  }

  @Override
  public void sendAt(long ns) {
    notBeforeNs = ns;
  }

  @Override
  public void withdraw() {
    withdrawn = !saved;
  }

  @Override
  public boolean isPending() {
    return !withdrawn && !saved;
  }

  @Override
  public boolean isSaved() {
    return saved;
  }
}
