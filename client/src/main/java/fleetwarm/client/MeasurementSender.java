package fleetwarm.client;

import fleetwarm.protocol.Advice;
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

  /**
   * Tries each node once, as the next measurement will do as well. Tells whether most of those that
   * answer advise the instance to hand over: one that is cut off may not know of better code.
   */
  public boolean send(Measurement measurement) throws InterruptedException {
    links.renew();
    Request request = new Request.Measure(config.fingerprint(), measurement);
    Broadcast broadcast = new Broadcast(links.all(), request, Clock.after(PATIENCE_MS));
    int lead = 0;
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      if (call.answer() instanceof Advice advice) {
        lead += advice.handsOver() ? 1 : -1;
      }
    }
    for (Link link : links.all()) {
      link.closeIdle();
    }
    return lead > 0;
  }

  /** Any thread may call this. */
  public void close() {
    network.close();
  }
}
