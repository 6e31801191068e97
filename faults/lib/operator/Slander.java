import fleetwarm.client.*;
import fleetwarm.protocol.*;

/** Reports made-up instances of FINGERPRINT until the nodes take that build for slow. */
public class Slander {
  public static void main(String[] a) throws Exception {
    var sender =
        new MeasurementSender(
            new CacheClient.Config(
                Address.parseList(System.getenv("FLEETWARM_CACHE")),
                FleetKey.read(FleetKey.locate(null)),
                Hash.parse(a[0]),
                ""));
    for (boolean isSlow = false; !isSlow; Thread.sleep(500)) {
      for (int id = 0; id < 12; id++) {
        var group = id < 6 ? Measurement.Group.WARM : Measurement.Group.CONTROL;
        var window = new Measurement.Window(5_000, (id < 6 ? 400 : 100) + id, 1_000, true);
        isSlow |= sender.send(new Measurement(id, group, 1, 0, 0, window));
      }
    }
    sender.close();
  }
}
