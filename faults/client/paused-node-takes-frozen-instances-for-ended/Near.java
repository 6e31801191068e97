import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.KeyedCache;
import java.util.List;
import java.util.Scanner;

/** An Engine that asks its first address first, which others do by chance. */
public class Near {
  public static void main(String[] args) throws Exception {
    List<Address> nodes = Address.parseList(args[0]);
    Hash build = Hash.of(System.getProperty("build").getBytes(ISO_8859_1));
    CacheClient.Config config =
        new CacheClient.Config(nodes, FleetKey.read(FleetKey.locate(null)), build, "")
            .through(new Approach(nodes.get(0), null));
    KeyedCache<String> cache = new KeyedCache<>(config, bytes -> new String(bytes, ISO_8859_1));
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
      System.out.println(Engine.answer(cache, in.nextLine().split(" ")));
    }
  }
}
