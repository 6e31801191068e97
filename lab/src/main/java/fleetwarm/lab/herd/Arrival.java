package fleetwarm.lab.herd;

/**
 * How an entry reached a follower. The times are in milliseconds after its publish.
 *
 * @param askedMs when the follower sent the poll that brought it
 * @param answeredMs when the answer began
 * @param readMs when the follower had read the entry
 * @param hadMoved whether that poll was the first after a failure
 */
record Arrival(long askedMs, long answeredMs, long readMs, boolean hadMoved) {
  static Arrival parse(String exported) {
    String[] fields = exported.split(",", -1);
    return new Arrival(
        Long.parseLong(fields[0]),
        Long.parseLong(fields[1]),
        Long.parseLong(fields[2]),
        Boolean.parseBoolean(fields[3]));
  }

  String export() {
    return askedMs + "," + answeredMs + "," + readMs + "," + hadMoved;
  }

  Arrival orLater(Arrival other) {
    return other.readMs > readMs ? other : this;
  }

  /** The same with its times counted from a later moment. */
  Arrival after(long ms) {
    return new Arrival(
        Math.max(0, askedMs - ms),
        Math.max(0, answeredMs - ms),
        Math.max(0, readMs - ms),
        hadMoved);
  }
}
