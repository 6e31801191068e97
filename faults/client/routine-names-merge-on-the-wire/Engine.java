import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.claims.*;
import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;

/** An embedder. One process compiles a routine, and another wants a different one, "tag ?". */
public class Engine {
  record Code(byte[] encode, ClaimSet<Object> claims) implements Compiled<Object> {}

  static String running = "none";

  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(args[1].getBytes()),
            "");
    Sharing<Object> sharing =
        Sharing.start(
            new Ledger<>(new Object(), in -> null),
            new Observer<>() {},
            new Sharing.Wiring(new ClientTransport(() -> config, System.err), () -> {}),
            System.nanoTime());
    // A name that is cut in the middle of an emoji ends in half a surrogate pair.
    String other = "tag \uD83D\uDE00".substring(0, args[1].equals("cut") ? 5 : 6);
    Slot<Object> slot =
        sharing.want(
            args[0].equals("compile") ? other : "tag ?",
            new Installer<>() {
              public Outcome install(Candidate<Object> candidate) {
                if (candidate.isFromCache())
                  running = new String(candidate.code().raw(candidate.code().remaining()), UTF_8);
                return Outcome.INSTALLED;
              }

              public void discard() {}
            });
    if (args[0].equals("compile")) {
      Code code = new Code("the other routine's".getBytes(UTF_8), new ClaimTree<>().seal());
      slot.submit(code, slot.turnWhenHot(System.nanoTime()), 1, System.nanoTime());
    }
    String problem = sharing.save(10_000);
    if (!problem.isEmpty()) System.err.println(problem);
    Thread.sleep(1000);
    while (sharing.work(System.nanoTime())) {}
    System.out.println(running);
    sharing.close();
  }
}
