import fleetwarm.client.*;
import fleetwarm.protocol.*;

/** Follows the build args[0], and names the state args[1] in its polls. */
public class Poser {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.parse(args[0]),
            "");
    CacheClient.start(config, entries -> {}).reportCold(args[1]);
    Thread.sleep(Long.MAX_VALUE);
  }
}
