import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Ledger;
import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Traits;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Compiled;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.util.concurrent.Semaphore;

/** A seeder as the table in sharing/README.md describes it. It runs until it is killed. */
public class Seeder {
  record Code(byte[] encode) implements Compiled<Object> {
    @Override
    public ClaimSet<Object> claims() {
      return new ClaimTree<>().seal();
    }
  }

  public static void main(String[] args) throws Exception {
    String name = System.getProperty("build");
    Run run =
        new Run(name, "", System.currentTimeMillis(), "1", "", Run.State.WAITING, "its traffic");
    CacheClient.Config config =
        new CacheClient.Config(
            Address.parseList(args[0]),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(name.getBytes()),
            "",
            name,
            Traits.NONE,
            run);
    Semaphore woken = new Semaphore(0);
    Sharing<Object> sharing =
        Sharing.start(
            new Ledger<>(new Object(), in -> null),
            new Observer<>() {},
            new Sharing.Wiring(new ClientTransport(() -> config, System.err), woken::release),
            System.nanoTime());
    for (int i = 0; i < Integer.getInteger("routines"); i++) {
      while (sharing.work(System.nanoTime())
          || sharing.awaitsPack()
          || !sharing.hasRoomToPublish()) {
        Thread.sleep(1);
      }
      int number = sharing.number("routine" + i);
      Code code = new Code(Engine.noise("routine" + i, 1000));
      sharing.publish(number, code, sharing.bestGrade(number) + 1, 1, System.nanoTime());
    }
    if (Boolean.getBoolean("saves")) {
      System.err.print(sharing.save(20_000));
    }
    sharing.reportRun(Run.State.SEEDED, "its traffic");
    while (true) {
      Thread.sleep(Integer.getInteger("pause", 0)); // Its thread is busy with a long job.
      woken.acquire();
      while (sharing.work(System.nanoTime())) {}
    }
  }
}
