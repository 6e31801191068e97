package fleetwarm.client;

/** Keeps what a client had to send before a purge from following it. Any thread may call it. */
final class Purges {
  static final long UNKNOWN = -1;

  private final Outbox outbox;
  private long count = UNKNOWN;
  private boolean isOfASeeder;

  Purges(Outbox outbox) {
    this.outbox = outbox;
  }

  /** A seeder would only compile the same code again, so after a purge it publishes nothing. */
  synchronized void noteSeeder() {
    isOfASeeder = true;
  }

  /** Takes a node's count. */
  synchronized void learn(long told) {
    if (count != UNKNOWN && told > count) {
      outbox.refuseAll("the build was purged", isOfASeeder);
    }
    count = Math.max(count, told);
  }

  /** An empty parcel, for what is queued now. */
  synchronized Parcel newParcel() {
    Parcel parcel = new Parcel();
    parcel.purges = count;
    return parcel;
  }
}
