package fleetwarm.sharing;

/** A parcel that is saved already. */
final class Saved implements Transport.Parcel {
  @Override
  public void sendAt(long notBeforeNs) {}

  @Override
  public void withdraw() {}

  @Override
  public boolean isPending() {
    return false;
  }

  @Override
  public boolean isSaved() {
    return true;
  }
}
