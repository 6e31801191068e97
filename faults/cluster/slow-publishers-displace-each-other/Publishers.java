import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import java.util.ArrayList;
import java.util.List;

/** COUNT clients publish an entry each. Prints how many were saved within SECONDS. */
public class Publishers {
  public static void main(String[] args) throws Exception {
    List<Publication> sent = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(args[0]); i++) {
      String routine = i + " of " + args[0];
      CacheClient client = CacheClient.startWithoutReceiving(Keyed.config());
      sent.add(client.publish(routine, 1, Keyed.noise(routine, 2_000_000), List.of()));
    }
    long endMs = System.currentTimeMillis() + 1_000 * Long.parseLong(args[1]);
    int saved = 0;
    for (Publication each : sent) {
      long leftMs = Math.max(0, endMs - System.currentTimeMillis());
      saved += each.await(leftMs) == Publication.State.SAVED ? 1 : 0;
    }
    System.out.println(saved);
  }
}
