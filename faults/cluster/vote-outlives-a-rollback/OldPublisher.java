import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.nio.file.Path;
import java.util.List;

/** {@code OldPublisher ADDRESSES KEY_FILE FINGERPRINT} saves an entry of the routine "later". */
public class OldPublisher {
  public static void main(String[] args) throws Exception {
    var key = FleetKey.read(Path.of(args[1]));
    var config = new CacheClient.Config(Address.parseList(args[0]), key, Hash.parse(args[2]), "");
    try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
      var claims = List.of(List.of(new byte[12]));
      System.out.println(client.publish("later", 1, new byte[100], claims).await(30_000));
    }
  }
}
