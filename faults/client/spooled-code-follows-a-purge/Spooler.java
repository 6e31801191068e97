import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Ledger;
import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Compiled;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Random;

/** A seeder that answers the lines "publish COUNT" and "save MILLISECONDS". */
public class Spooler {
  record Code(byte[] encode) implements Compiled<Object> {
    @Override
    public ClaimSet<Object> claims() {
      return new ClaimTree<>().seal();
    }
  }

  public static void main(String[] args) throws Exception {
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    var config = new CacheClient.Config(Address.parseList(args[0]), key, Hash.of(new byte[1]), "");
    var transport = new ClientTransport(() -> config, System.err);
    var wiring = new Sharing.Wiring(transport, () -> {}, 1 << 24, new Random());
    Ledger<Object> ledger = new Ledger<>(new Object(), claim -> null);
    Sharing<Object> sharing = Sharing.start(ledger, new Observer<>() {}, wiring, System.nanoTime());
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      int amount = Integer.parseInt(line.split(" ")[1]);
      if (line.startsWith("save")) {
        String problem = sharing.save(amount);
        System.out.println(problem.isEmpty() ? "saved" : problem);
        continue;
      }
      for (int i = 0; i < amount; i++) {
        sharing.publish(sharing.number("r" + i), new Code(new byte[9]), 1, 1, System.nanoTime());
      }
      System.out.println("queued");
    }
  }
}
