import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.nio.file.Path;
import java.util.*;

/** One long-lived client, as a seeder has. For each input line it publishes, and waits so long. */
public class Steady {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(args[0]), FleetKey.read(Path.of(args[1])), Hash.of(new byte[1]), "");
    try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
      for (Scanner in = new Scanner(System.in); in.hasNextLong(); ) {
        Publication sent = client.publish("r" + System.nanoTime(), 1, new byte[9], List.of());
        System.out.println(sent.await(in.nextLong()));
      }
    }
  }
}
