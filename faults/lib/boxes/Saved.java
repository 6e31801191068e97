import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.time.Duration;
import java.util.*;

/** Fetches the entries of the COUNT earlier calls, and saves one more. */
public class Saved {
  public static void main(String[] a) throws Exception {
    var cache = Address.parseList(System.getenv("FLEETWARM_CACHE"));
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    Hash build = Hash.of(new byte[1]);
    int count = Integer.parseInt(a[0]);
    try (CacheAdmin admin = CacheAdmin.ofMembers(cache, key, Duration.ofSeconds(60))) {
      for (int i = 0; i < count; i++) {
        Answer.Found found = admin.fetch(build, "r" + i, "");
        found.check(build);
        if (found.entries().size() != 1) throw new AssertionError("entry " + i + ": " + found);
      }
    }
    var config = new CacheClient.Config(cache, key, build, "");
    try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
      var state = client.publish("r" + count, 1, new byte[1000], List.of()).await(60_000);
      if (state != Publication.State.SAVED) throw new AssertionError(state);
    }
  }
}
