import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.protocol.Measurement.*;

/** Reports for a build as eight warm instances would that have half the speed of eight controls. */
public class Reports {
  public static void main(String[] a) throws Exception {
    var nodes = Address.parseList(System.getenv("FLEETWARM_CACHE"));
    var key = FleetKey.read(FleetKey.locate(null));
    var sender = new MeasurementSender(new CacheClient.Config(nodes, key, Hash.parse(a[0]), ""));
    for (int i = 0; i < 8; i++) {
      var slow = new Window(320_000, 320_000, 160_000, true);
      var plain = new Window(320_000, 160_000, 160_000, true);
      sender.send(new Measurement(i, Group.WARM, 0, 128_000, 4_000, slow));
      sender.send(new Measurement(8 + i, Group.CONTROL, 0, 128_000, 20_000, plain));
    }
    sender.close();
  }
}
