import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.util.*;

/** Adds 60 MB of entries to a build, for methods of other traffic that are never called. */
public class Fill {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.wrap(HexFormat.of().parseHex(args[0])),
            "",
            "");
    try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
      for (int batch = 0; batch < 20; batch++) {
        for (int i = 0; i < 150; i++) {
          byte[] code = new byte[20_000];
          code[0] = 1;
          client.publish("Other" + batch + ".m" + i + "()V in app", 0, code, List.of());
        }
        String problem = client.save(120_000);
        if (!problem.isEmpty()) throw new IllegalStateException(problem);
      }
    }
  }
}
