import fleetwarm.client.*;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Reads the pack of the build FINGERPRINT. Once the file "go" is there, it publishes that again at
 * 80 entries a second.
 */
public class Trickle implements Receiver {
  final List<Received> pack = new CopyOnWriteArrayList<>();
  final CountDownLatch whole = new CountDownLatch(1);

  public void received(List<Received> entries) {
    pack.addAll(entries);
  }

  public void booted() {
    whole.countDown();
  }

  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.parse(args[0]),
            "");
    Trickle trickle = new Trickle();
    try (CacheClient reader = CacheClient.start(config, trickle)) {
      trickle.whole.await();
    }
    Files.createFile(Path.of("read"));
    while (!Files.exists(Path.of("go"))) {
      Thread.sleep(50);
    }
    try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
      for (Received entry : trickle.pack) {
        List<List<byte[]>> parts = new ArrayList<>();
        for (int part : entry.parts()) {
          parts.add(
              Arrays.stream(entry.catalog().part(part))
                  .mapToObj(claim -> all(entry.catalog().claim(claim)))
                  .toList());
        }
        client.publish(entry.routine(), entry.hotness(), all(entry.code()), parts);
        Thread.sleep(12);
      }
      System.exit(client.save(60_000).isEmpty() ? 0 : 1);
    }
  }

  static byte[] all(ByteReader in) {
    return in.raw(in.remaining());
  }
}
