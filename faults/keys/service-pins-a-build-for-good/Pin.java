import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.time.Duration;

/** Saves a pin of the build NAME with the given NUMBER. */
public class Pin {
  public static void main(String[] a) throws Exception {
    var nodes = Address.parseList(System.getenv("FLEETWARM_CACHE"));
    try (var admin =
        new CacheAdmin(nodes, FleetKey.read(FleetKey.locate(null)), Duration.ofSeconds(3))) {
      admin.save(Hash.of(a[0].getBytes()), new Note(Note.Kind.PIN, "", Long.parseLong(a[1])));
      System.out.println("saved");
    } catch (java.io.IOException refused) {
      System.out.println("refused");
    }
  }
}
