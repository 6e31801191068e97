package fleetwarm.client;

import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Received;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/**
 * A benchmark: how long a new JVM on one core takes to fetch, unseal, inflate and index a pack. The
 * code in the pack is the machine code of the JDK that runs it. The arguments are the pack's size
 * on the wire in MB, the core, and the command of the JVM to time.
 */
public final class ColdBoot {
  private static final int CODE_BYTES = 4_096;
  private static final int RUNS = 7;

  /** The new JVM. It prints the milliseconds from reading the key to the whole pack. */
  public static final class Boot implements Receiver {
    private final CountDownLatch booted = new CountDownLatch(1);

    public static void main(String[] args) throws Exception {
      long startNs = System.nanoTime();
      Boot boot = new Boot();
      FleetKey key = FleetKey.read(Path.of(args[1]));
      var config = new CacheClient.Config(Address.parseList(args[0]), key, Hash.parse(args[2]), "");
      CacheClient client = CacheClient.start(config, boot);
      boot.booted.await();
      System.out.print((System.nanoTime() - startNs) / 1_000_000 + " ");
      client.close();
    }

    @Override
    public void received(List<Received> entries) {}

    @Override
    public void booted() {
      booted.countDown();
    }
  }

  public static void main(String[] args) throws Exception {
    FleetKey key = FleetKey.generate();
    Path folder = Files.createTempDirectory("cold-boot");
    try (FakeNode node = new FakeNode(key.answeringReaders(), Fixture.BUILD, new Member(7, 1, 0))) {
      fill(node, Integer.parseInt(args[0]) * 1_000_000L);
      for (FleetKey each : List.of(key, key.forReaders())) {
        Path file = folder.resolve("key");
        each.create(file);
        System.out.print(args[0] + " MB, " + (each.mayPublish() ? "fleet" : "reader's") + " key: ");
        for (int run = 0; run < RUNS; run++) {
          String java = String.join(" ", Arrays.copyOfRange(args, 2, args.length));
          String line =
              "taskset -c %s %s -cp %s '%s' %s %s %s"
                  .formatted(
                      args[1],
                      java,
                      System.getProperty("java.class.path"),
                      Boot.class.getName(),
                      node.address(),
                      file,
                      Fixture.BUILD);
          new ProcessBuilder("sh", "-c", line).inheritIO().start().waitFor();
        }
        System.out.println("ms");
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }

  private static void fill(FakeNode node, long packBytes) throws Exception {
    byte[] library =
        Files.readAllBytes(Path.of(System.getProperty("java.home"), "lib/server/libjvm.so"));
    int textStart = library.length / 5;
    int pieces = library.length / 2 / CODE_BYTES;
    for (int i = 0; node.packBytes() < packBytes; i++) {
      int at = textStart + i % pieces * CODE_BYTES;
      node.append(
          "r" + i,
          Arrays.copyOfRange(library, at, at + CODE_BYTES),
          List.of(Fixture.bytes("claim " + i), Fixture.bytes("claim " + i % 100)),
          i % 90 == 0);
    }
  }
}
