import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.util.*;

/** ENTRIES NAME/KIND...: saves so many entries of 1 MB in each build of a release. */
public class Save {
  public static void main(String[] a) throws Exception {
    Random random = new Random();
    for (String build : List.of(a).subList(1, a.length)) {
      String name = build.split("/")[0];
      var config =
          new CacheClient.Config(
              Address.parseList(System.getenv("FLEETWARM_CACHE")),
              FleetKey.read(FleetKey.locate(null)),
              Hash.of(build.getBytes()),
              "",
              name,
              Traits.of(Map.of(Traits.MAIN_CLASS, "Shop", Traits.CODE, "1", Traits.NAME, name)));
      try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
        for (int left = Integer.parseInt(a[0]); left > 0; left--) {
          byte[] code = new byte[1_000_000];
          random.nextBytes(code);
          Publication sent = client.publish("r" + random.nextLong(), 1, code, List.of());
          if (sent.await(120_000) != Publication.State.SAVED) {
            System.exit(1);
          }
        }
      }
    }
  }
}
