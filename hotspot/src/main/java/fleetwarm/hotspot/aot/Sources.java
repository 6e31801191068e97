package fleetwarm.hotspot.aot;

import java.io.IOException;

/**
 * The service's files at one moment.
 *
 * @param lines those of {@link AotSources}, with one character for each byte
 * @param sum what the launcher makes of them, as it will at each start
 */
record Sources(String lines, String sum) {
  static Sources of(Order order) throws IOException, InterruptedException {
    String lines;
    try {
      lines = Order.encode(String.join("\n", AotSources.list(order)));
    } catch (IOException e) {
      throw new IOException("cannot make an AOT cache: " + e.getMessage(), e);
    }
    String sum = new Launcher(order).sumSources(lines);
    if (sum.isEmpty()) {
      throw new IOException("cannot read all of the service's files.");
    }
    return new Sources(lines, sum);
  }

  boolean haveChanged(Order order) throws IOException, InterruptedException {
    return !new Launcher(order).sumSources(lines).equals(sum);
  }
}
