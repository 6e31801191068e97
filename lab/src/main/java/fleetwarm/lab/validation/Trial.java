package fleetwarm.lab.validation;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Fact;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * One measurement, in a new process. It prints the nanoseconds until all routines may go in, and
 * those of one change that discards 1,000. This is wall time: on one core it includes the host
 * JVM's compilers and collector.
 */
public final class Trial implements Listener, Watch {
  enum Mode {
    /** The ledger, in a process whose modules are all initialized. */
    OLD,
    /** The ledger, with every entry waiting while the modules initialize in random order. */
    YOUNG,
    /** Each claim decoded once, but checked for each reference. Nothing is watched. */
    CLAIM_BY_CLAIM
  }

  private final Pack pack;
  private final World world;
  private int installed;
  private int discarded;

  private Trial(Pack pack) {
    this.pack = pack;
    this.world = new World(pack.claims().length);
  }

  /** Takes the file of a pack, and a mode. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (FileChannel file = FileChannel.open(Path.of(arguments[0]))) {
      Pack pack = Pack.read(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()));
      new Trial(pack).run(Mode.valueOf(arguments[1]));
    }
  }

  private void run(Mode mode) throws InterruptedException {
    List<Integer> modules = new ArrayList<>();
    for (int i = 0; i < pack.claims().length / World.FIELDS_PER_MODULE; i++) {
      modules.add(i);
    }
    Collections.shuffle(modules, new Random(1));
    if (mode != Mode.YOUNG) {
      initialize(modules);
    }
    // The set-up's garbage and queued host compiles are not the ledger's.
    System.gc();
    Thread.sleep(200);

    long startNanos = System.nanoTime();
    if (mode == Mode.CLAIM_BY_CLAIM) {
      checkEach();
    } else {
      submitAll();
    }
    if (mode == Mode.YOUNG) {
      initialize(modules);
    }
    long validNanos = System.nanoTime();
    world.overwrite(Pack.POPULAR_CLAIM);
    long endNanos = System.nanoTime();

    if (installed != pack.routines().length
        || (mode != Mode.CLAIM_BY_CLAIM && discarded != Pack.POPULAR_HOLDERS)) {
      throw new IllegalStateException(installed + " went in and " + discarded + " were discarded");
    }
    System.out.println((validNanos - startNanos) + " " + (endNanos - validNanos));
  }

  private void initialize(List<Integer> modules) {
    for (int module : modules) {
      world.initialize(module);
    }
  }

  private void submitAll() {
    Ledger<World> ledger = new Ledger<>(world, world);
    Ledger.Table table = ledger.open(pack);
    for (int[] parts : pack.routines()) {
      if (ledger.submit(table, parts, this).verdict() == Verdict.HOLDS) {
        installed++;
      }
    }
  }

  private void checkEach() {
    List<Claim<World>> claims = new ArrayList<>();
    for (int i = 0; i < pack.claims().length; i++) {
      claims.add(world.read(pack.claim(i)));
    }
    for (int[] parts : pack.routines()) {
      if (allHold(parts, claims)) {
        installed++;
      }
    }
  }

  private boolean allHold(int[] parts, List<Claim<World>> claims) {
    for (int part : parts) {
      for (int claim : pack.part(part)) {
        if (claims.get(claim).check(world, this) != Verdict.HOLDS) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public void on(Fact fact) {}

  @Override
  public void holds() {
    installed++;
  }

  @Override
  public void broken() {
    discarded++;
  }
}
