import fleetwarm.claims.*;
import fleetwarm.client.*;
import fleetwarm.codec.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;
import java.util.*;

/**
 * An embedder. Takes "seed", "late" or "early", the bytes of code of each routine, and its claims.
 */
public class Engine {
  static final int ROUTINES = 200;

  static final class True extends Claim<Object> {
    final String name;

    True(String name) {
      this.name = name;
    }

    public Verdict check(Object world, Watch watch) {
      return Verdict.HOLDS;
    }

    protected void write(ByteWriter out) {
      out.string(name);
    }

    public String describe() {
      return name;
    }

    public String observed(Object world) {
      return name;
    }
  }

  record Code(byte[] encode, ClaimSet<Object> claims) implements Compiled<Object> {}

  static final class Taker implements Installer<Object> {
    public Outcome install(Candidate<Object> candidate) {
      return Outcome.INSTALLED;
    }

    public void discard() {}
  }

  static void work(Sharing<Object> sharing, long ms) throws Exception {
    for (long end = System.nanoTime() + ms * 1_000_000; System.nanoTime() < end; Thread.sleep(1)) {
      while (sharing.work(System.nanoTime())) {}
    }
  }

  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of((args[1] + " " + args[2]).getBytes()),
            "");
    Sharing<Object> sharing =
        Sharing.start(
            new Ledger<>(new Object(), in -> new True(in.string())),
            new fleetwarm.sharing.Observer<>() {},
            new Sharing.Wiring(new ClientTransport(() -> config, System.err), () -> {}),
            System.nanoTime());
    if (args[0].equals("seed")) {
      for (int i = 0; i < ROUTINES; i++) {
        ClaimTree<Object> claims = new ClaimTree<>();
        for (int c = 0; c < Integer.parseInt(args[2]); c++)
          claims.add(new True("setting " + i + "." + c));
        byte[] code = new byte[Integer.parseInt(args[1])];
        new Random(i).nextBytes(code);
        sharing.publish(
            sharing.number("r" + i),
            new Code(code, claims.seal()),
            1,
            ROUTINES - i,
            System.nanoTime());
      }
      String problem = sharing.save(60_000);
      if (!problem.isEmpty()) throw new IllegalStateException(problem);
    } else {
      // The five coldest routines are wanted: before the pack has come, or after.
      List<Slot<Object>> slots = new ArrayList<>();
      Runnable want =
          () -> {
            for (int i = ROUTINES - 5; i < ROUTINES; i++)
              slots.add(sharing.want("r" + i, new Taker()));
          };
      if (args[0].equals("early")) {
        want.run();
        Thread.sleep(3000); // As RulesEngine does, which works only when a request comes.
      }
      while (sharing.awaitsPack()) work(sharing, 10);
      if (args[0].equals("late")) want.run();
      for (int round = 0; round < 4; round++) {
        for (Slot<Object> slot : slots) {
          if (slot.installed() == null) slot.turnWhenHot(System.nanoTime());
          slot.requestVariants();
        }
        work(sharing, 1000);
      }
      Map<String, Number> statistics = new HashMap<>();
      sharing.addStatistics(statistics);
      System.out.println(
          slots.stream().filter(slot -> slot.installed() != null).count()
              + " of 5 installed, entries_left "
              + statistics.get("entries_left"));
    }
    sharing.close();
  }
}
