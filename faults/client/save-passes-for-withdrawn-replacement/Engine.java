import fleetwarm.claims.*;
import fleetwarm.client.*;
import fleetwarm.codec.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;
import java.util.*;

/** An embedder with claims. Takes a story, which also names its build, and "write" or "read". */
public class Engine implements Installer<Map<String, Engine.Flag>> {
  static class Flag {
    final Fact fact = new Fact();
    boolean isSet;
  }

  static class IsClear extends Claim<Map<String, Flag>> {
    final String name;

    IsClear(String name) {
      this.name = name;
    }

    public Verdict check(Map<String, Flag> world, Watch watch) {
      watch.on(world.get(name).fact);
      return world.get(name).isSet ? Verdict.BROKEN : Verdict.HOLDS;
    }

    protected void write(ByteWriter out) {
      out.string(name);
    }

    public String describe() {
      return name + " is clear";
    }

    public String observed(Map<String, Flag> world) {
      return "" + world.get(name).isSet;
    }
  }

  record Plan(String text, ClaimSet<Map<String, Flag>> claims)
      implements Compiled<Map<String, Flag>> {
    public byte[] encode() {
      return new ByteWriter().string(text).toByteArray();
    }
  }

  final Map<String, Flag> world = Map.of("a", new Flag(), "b", new Flag());
  Sharing<Map<String, Flag>> sharing;
  Slot<Map<String, Flag>> slot;
  String running = "nothing";

  public Outcome install(Candidate<Map<String, Flag>> code) {
    running = code.isFromCache() ? code.code().string() : ((Plan) code.local()).text();
    return Outcome.INSTALLED;
  }

  public void discard() {
    running = "nothing";
  }

  void submit(String text, String flag) {
    ClaimTree<Map<String, Flag>> recorder = new ClaimTree<>();
    recorder.add(new IsClear(flag));
    long now = System.nanoTime();
    slot.submit(new Plan(text, recorder.seal()), slot.turnWhenHot(now), 1, now);
  }

  void set(String flag) {
    world.get(flag).isSet = true;
    world.get(flag).fact.changed();
  }

  void work() {
    while (sharing.work(System.nanoTime())) {}
  }

  void run(String story, boolean writes) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(story.getBytes()),
            "");
    sharing =
        Sharing.start(
            new Ledger<>(world, in -> new IsClear(in.string())),
            new fleetwarm.sharing.Observer<>() {},
            new Sharing.Wiring(new ClientTransport(() -> config, System.err), () -> {}),
            System.nanoTime());
    slot = sharing.want("checkout", this);
    if (writes) {
      tell(story);
      System.out.println("compiled");
      System.in.read();
    }
    while (sharing.awaitsPack() || sharing.crowd() == 0) {
      Thread.sleep(10);
      work();
    }
    work();
    String saved = writes ? ", save=\"" + sharing.save(60_000) + "\"" : "";
    System.out.println("runs " + running + saved);
    sharing.close();
  }

  void tell(String story) {
    switch (story) {
      case "control" -> {
        submit("old", "a");
        set("a");
        submit("good", "b");
      }
      case "replaced" -> {
        submit("old", "a");
        submit("good", "b");
        slot.lose(Slot.Loss.FOR_GOOD);
      }
      case "outlived" -> {
        submit("old", "a");
        submit("good", "b");
        set("a");
      }
      case "survivor" -> {
        submit("good", "b");
        submit("next", "a");
        set("a");
      }
      case "stale" -> {
        submit("good", "b");
        set("a");
        submit("stale", "a");
      }
      default -> throw new IllegalArgumentException(story);
    }
    work();
  }

  public static void main(String[] args) throws Exception {
    new Engine().run(args[0], args[1].equals("write"));
  }
}
