package fleetwarm.lab.rollout;

/** Seconds since the start of a rollout, a wall-clock time on which all its shares agree. */
record Clock(long startEpochMs) {
  double now() {
    return at(System.currentTimeMillis());
  }

  double at(long epochMs) {
    return (epochMs - startEpochMs) / 1e3;
  }

  void sleepUntil(double seconds) throws InterruptedException {
    Thread.sleep(Math.max(0, Math.round(1e3 * (seconds - now()))));
  }
}
