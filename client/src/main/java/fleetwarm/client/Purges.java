package fleetwarm.client;

/** Keeps what a client had to send before a purge from following it. Any thread may call it. */
final class Purges {
  private final Outbox outbox;
  private PurgeCount known = PurgeCount.UNKNOWN;
  private boolean isOfASeeder;
  private boolean lacksDate;

  Purges(Outbox outbox) {
    this.outbox = outbox;
  }

  /** A seeder would only compile the same code again, so after a purge it publishes nothing. */
  synchronized void noteSeeder() {
    isOfASeeder = true;
  }

  /** Takes a node's count; see {@link PurgeCount#after}. */
  synchronized void learn(PurgeCount told, boolean isCurrent) {
    if (told.exceeds(known)) {
      if (known.isKnown()) {
        refuseAll();
      }
      lacksDate = !known.isKnown() && outbox.wasUsed();
    }
    known = known.after(told, isCurrent);
  }

  synchronized PurgeCount known() {
    return known;
  }

  /** Whether code was queued before the first answer, and so perhaps before a purge. */
  synchronized boolean lacksDate() {
    return lacksDate;
  }

  /** Takes the time by which the last purge had happened. */
  synchronized void learnDate(long purgedByNs) {
    if (lacksDate && outbox.wasUsedBefore(purgedByNs)) {
      refuseAll();
    }
    lacksDate = false;
  }

  private void refuseAll() {
    outbox.refuseAll("the build was purged", isOfASeeder);
  }

  /** An empty parcel, for what is queued now. */
  synchronized Parcel newParcel() {
    Parcel parcel = new Parcel();
    parcel.purges = lacksDate ? PurgeCount.UNKNOWN : known;
    return parcel;
  }
}
