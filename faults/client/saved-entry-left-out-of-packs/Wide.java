import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.util.*;

/** Publishes an entry of args[0] parts, each of 2,000 claims of 1 KB, and then boots a client. */
public class Wide {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(args[0].getBytes()),
            "");
    List<List<byte[]>> parts = new ArrayList<>();
    for (int part = 0; part < Integer.parseInt(args[0]); part++) {
      parts.add(new ArrayList<>());
      for (int i = 0; i < 2000; i++)
        parts.get(part).add(("x".repeat(990) + part + "." + i).getBytes());
    }
    try (CacheClient publisher = CacheClient.startWithoutReceiving(config)) {
      System.out.print(publisher.publish("wide", 1, new byte[10], parts).await(20_000));
    }
    try (CacheClient follower = CacheClient.start(config, entries -> {})) {
      Thread.sleep(6000);
      Counters counters = follower.counters();
      System.out.println(
          ", booted "
              + (counters.bootNs() > 0)
              + ", sent "
              + (counters.received() + counters.left()));
    }
  }
}
