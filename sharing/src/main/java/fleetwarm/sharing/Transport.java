package fleetwarm.sharing;

import fleetwarm.protocol.Run;
import java.util.Map;

/** The way to the cache. No method but {@link #save} and {@link #close} waits for the network. */
public interface Transport {
  /** A draft in the transport's outbox. */
  interface Parcel {
    /** For a transport that saves a draft at once. */
    Parcel SAVED = new Saved();

    /** Moves the time from which it may be sent, either way. */
    void sendAt(long notBeforeNs);

    /** Takes it back, unless it has gone. */
    void withdraw();

    /** Tells whether it is neither saved nor given up. */
    boolean isPending();

    boolean isSaved();
  }

  /** Starts to fill the inbox. Called once. */
  void start(Inbox inbox);

  /** Keeps a draft until the given time, and then tries until it is saved. */
  Parcel publish(Draft draft, long notBeforeNs);

  /** Asks for a routine's variants. Those that came before may be left out, unless forgotten. */
  default void requestVariants(String routine) {}

  /** Notes that a variant has been dropped from memory. Any thread may call this. */
  default void forget(long variant) {}

  /** Tells the cache whether a variant was of use here. */
  default void report(long variant, boolean useful) {}

  /**
   * Notes that a received variant stands in for a publish, in place of any earlier one of its
   * routine. {@link #save} and the final note wait until it is saved. Any thread may call this.
   */
  default void relyOn(String routine, long variant) {}

  /** Tells the cache what share of this instance's work, from 0 to 1, runs in saved code. */
  default void reportSeeded(double share) {}

  /** Tells {@code await} how far this run has got. Any thread may call this, and the next. */
  default void reportRun(Run.State state, String detail) {}

  /** Tells whether an operator has vouched for this seeder's traffic. */
  default boolean isVouchedFor() {
    return false;
  }

  /** Tells whether an operator has revoked the build's code. Any thread may call this. */
  default boolean isRevoked() {
    return false;
  }

  /** Tells {@code revoke} that no received code runs here any more. */
  default void reportRevoked() {}

  /** Tells once after each retire that what was saved is gone. */
  default boolean startOverIfRetired() {
    return false;
  }

  /** Any thread may call this. */
  default void addStatistics(Map<String, Number> statistics) {}

  /** Sends all drafts and waits until they are saved. Returns why they are not, or "". */
  default String save(long timeoutMs) throws InterruptedException {
    return "";
  }

  /** Sends all drafts, and saves what it can within its deadlines. Any thread may call this. */
  default void close() {}
}
