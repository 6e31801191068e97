import fleetwarm.client.CacheClient;
import java.util.List;

/** Saves tiny entries that are the hottest, so that a new pack begins differently. */
public class Grow {
  public static void main(String[] args) throws Exception {
    CacheClient client = CacheClient.startWithoutReceiving(Keyed.config());
    for (int i = 0; i < 200; i++) {
      client.publish("news " + i, 10, new byte[] {1}, List.of());
    }
    String problem = client.save(60_000);
    if (!problem.isEmpty()) {
      throw new IllegalStateException(problem);
    }
  }
}
