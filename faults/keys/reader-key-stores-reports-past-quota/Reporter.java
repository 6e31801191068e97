import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.nio.file.Path;
import java.util.*;

/**
 * The stock client. For each of args[1] builds that have no entries, it reports args[2] outcomes.
 */
public class Reporter {
  public static void main(String[] args) throws Exception {
    FleetKey key = FleetKey.read(Path.of(args[0]));
    if (key.mayPublish()) throw new IllegalArgumentException("this is no reader's key");
    var nodes = Address.parseList(System.getenv("FLEETWARM_CACHE"));
    Random random = new Random();
    for (int build = 0; build < Integer.parseInt(args[1]); build++) {
      Hash fingerprint = Hash.of(("none " + random.nextLong()).getBytes());
      try (CacheClient client =
          CacheClient.start(new CacheClient.Config(nodes, key, fingerprint, ""), e -> {})) {
        for (int i = 0; i < 2000 && client.counters().bootNs() == 0; i++) Thread.sleep(1);
        if (client.counters().bootNs() == 0)
          throw new IllegalStateException(client.counters().problem());
        for (int i = 0; i < Integer.parseInt(args[2]); i++) client.report(random.nextLong(), true);
      }
    }
  }
}
