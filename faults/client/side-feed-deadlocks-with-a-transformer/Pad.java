import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.util.*;

/** Makes the pack of the build FINGERPRINT larger by so many MEGABYTES. */
public class Pad {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.parse(args[0]),
            "");
    Random random = new Random();
    try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
      for (int left = 50 * Integer.parseInt(args[1]); left > 0; left--) {
        byte[] code = new byte[20_000];
        random.nextBytes(code);
        client.publish("r" + random.nextLong(), 1, code, List.of());
      }
      System.exit(client.save(60_000).isEmpty() ? 0 : 1);
    }
  }
}
