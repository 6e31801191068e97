package fleetwarm.app.serve;

/**
 * Counts the time that the server spends on anything but waiting for its sockets, which is mostly
 * the guest's. A client whose socket is found ready may have been waiting through all such time
 * since the poll before, so that time is not held against it. A silent client is excused nothing,
 * so it runs out of time on a busy server too.
 */
final class BusyClock {
  private final long startNs = System.nanoTime();
  private long waitedNs;
  private long lastPollNs;
  private long pollBeforeNs;

  /** Records a poll that began and ended at these readings of {@link System#nanoTime}. */
  void polled(long fromNs, long untilNs) {
    pollBeforeNs = lastPollNs;
    lastPollNs = fromNs - startNs - waitedNs;
    waitedNs += untilNs - fromNs;
  }

  long nowNs() {
    return System.nanoTime() - startNs - waitedNs;
  }

  /** How long a client that is ready, and was last served at {@code servedNs}, was kept waiting. */
  long keptWaitingNs(long servedNs) {
    return nowNs() - Math.max(servedNs, pollBeforeNs);
  }
}
