import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Fact;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Compiled;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;

/** A script engine with two settings. Its code has folded the fee, and that there is credit. */
public class Engine implements Installer<Engine> {
  final Fact feeFact = new Fact();
  final Fact creditFact = new Fact();
  int fee = 29;
  long credit = Long.MAX_VALUE;
  int foldedFee = -1;

  /** Kind 0: there is credit. Any other: the fee is that. */
  static final class Bet extends Claim<Engine> {
    final int kind;

    Bet(int kind) {
      this.kind = kind;
    }

    @Override
    public Verdict check(Engine world, Watch watch) {
      watch.on(kind == 0 ? world.creditFact : world.feeFact);
      return (kind == 0 ? world.credit > 0 : world.fee == kind) ? Verdict.HOLDS : Verdict.BROKEN;
    }

    @Override
    protected void write(ByteWriter out) {
      out.u8(kind);
    }

    @Override
    public String describe() {
      return "bet " + kind;
    }

    @Override
    public String observed(Engine world) {
      return "fee " + world.fee;
    }
  }

  record Plan(byte[] encode, ClaimSet<Engine> claims) implements Compiled<Engine> {}

  @Override
  public Outcome install(Candidate<Engine> code) {
    foldedFee = code.isFromCache() ? code.code().u8() : fee;
    return Outcome.INSTALLED;
  }

  @Override
  public void discard() {
    foldedFee = -1;
  }

  void script(long depth, boolean spends) {
    if (spends) {
      credit--;
      creditFact.changed();
    }
    if (depth > 0) {
      script(depth - 1, spends);
    }
  }

  public static void main(String[] args) throws Exception {
    Engine engine = new Engine();
    Sharing<Engine> sharing =
        Sharing.start(
            new Ledger<>(engine, in -> new Bet(in.u8())),
            new Observer<>() {},
            new Sharing.Wiring(new ClientTransport(Keyed::config, System.err), () -> {}),
            System.nanoTime());
    Slot<Engine> slot = sharing.want("checkout", engine);
    if (args[0].equals("seed")) {
      ClaimTree<Engine> recorder = new ClaimTree<>();
      recorder.add(new Bet(0));
      recorder.add(new Bet(engine.fee));
      long now = System.nanoTime();
      Plan plan = new Plan(new byte[] {(byte) engine.fee}, recorder.seal());
      slot.submit(plan, slot.turnWhenHot(now), 1, now);
      System.out.print(sharing.save(20_000));
    } else {
      for (int i = 0; i < 2_000 && engine.foldedFee < 0; i++) {
        while (sharing.work(System.nanoTime())) {}
        Thread.sleep(10);
      }
      System.out.print(engine.foldedFee < 0 ? "no cached code" : "cached code");
      try {
        engine.script(Long.parseLong(args[0]), Boolean.parseBoolean(args[1]));
      } catch (StackOverflowError runaway) {
        System.out.print(", a script failed");
      }
      engine.fee = 35;
      engine.feeFact.changed();
      while (sharing.work(System.nanoTime())) {}
      System.out.println(", fee " + (engine.foldedFee < 0 ? engine.fee : engine.foldedFee));
    }
    sharing.close();
  }
}
