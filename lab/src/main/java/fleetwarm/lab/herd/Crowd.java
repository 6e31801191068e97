package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * A process of light followers, since one process may open only so many sockets. It prints a line
 * once all have booted. At the first byte of input it lets them finish, and prints the number of
 * failed requests and the delays.
 */
@Command(name = "crowd", hidden = true)
final class Crowd implements Callable<Integer> {
  @Parameters(index = "0")
  String addresses = "";

  @Parameters(index = "1")
  String keyFile = "";

  @Parameters(index = "2")
  int followers;

  @Parameters(index = "3")
  int routines;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Address> nodes = Address.parseList(addresses);
    LightFollower.Shared shared =
        new LightFollower.Shared(
            new Sealer(FleetKey.read(Path.of(keyFile))),
            Stage.fingerprint(Followers.NEW_BUILD),
            new SegmentIndex(Stage.fingerprint(Followers.NEW_BUILD)),
            new Delays(),
            (routine, arrival) -> {},
            new CountDownLatch(followers),
            new AtomicLong());
    for (int i = 0; i < followers; i++) {
      new LightFollower(shared, nodes, i % nodes.size()).connect();
      Thread.sleep(i % 2); // They have joined over time; herds are another scenario.
    }
    if (!shared.booted().await(Stage.PATIENCE_MS, TimeUnit.MILLISECONDS)) {
      throw new LabException(shared.booted().getCount() + " followers could not connect");
    }
    System.out.println("booted");
    System.in.read();
    shared.delays().awaitTotal((long) followers * routines);
    System.out.println(shared.failures().get());
    System.out.println(shared.delays().export());
    return 0;
  }
}
