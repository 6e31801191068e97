package fleetwarm.client;

import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Request;

/** Tells every node what an instance has measured. It keeps no connection in between. */
public final class MeasurementSender {
  private static final int PATIENCE_MS = 3_000;

  private final CacheClient.Config config;
  private final Network network;
  private final Links links;

  public MeasurementSender(CacheClient.Config config) {
    this.config = config;
    network = new Network(config, new Resolver(), new Meters());
    links = Links.inOrder(network);
  }

  /** Tries each node once, as the next measurement will do as well. */
  public void send(Measurement measurement) throws InterruptedException {
    if (network.newBudget().isSpent(System.nanoTime())) {
      return;
    }
    links.renew();
    Request request = new Request.Measure(config.fingerprint(), measurement);
    Broadcast broadcast = new Broadcast(links.all(), request, Clock.after(PATIENCE_MS));
    while (broadcast.next() != null) {
      // No answer calls for anything.
    }
    for (Link link : links.all()) {
      link.closeIdle();
    }
  }

  /** Any thread may call this. */
  public void close() {
    network.close();
  }
}
