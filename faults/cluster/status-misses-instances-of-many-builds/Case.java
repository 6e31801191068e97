import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.nio.file.Path;
import java.util.*;
import java.util.regex.Pattern;

/** Only the public client library, and the real status command. */
public class Case {
  static final int COUNT = 1300;

  public static void main(String[] a) throws Exception {
    for (int b = 0; b < COUNT; b++) {
      try (var c = CacheClient.startWithoutReceiving(config(a, b))) {
        if (c.publish("r", 1, new byte[8], List.of()).await(30_000) != Publication.State.SAVED)
          Runtime.getRuntime().halt(2);
      }
    }
    System.out.print("control: ");
    if (!countsAll(a, 100)) Runtime.getRuntime().halt(2);
    Runtime.getRuntime().halt(countsAll(a, COUNT) ? 0 : 10);
  }

  static CacheClient.Config config(String[] a, int build) throws Exception {
    return new CacheClient.Config(
        Address.parseList(a[1]),
        FleetKey.read(Path.of(a[0])),
        Hash.of(("b" + build).getBytes()),
        "");
  }

  static boolean countsAll(String[] a, int builds) throws Exception {
    List<CacheClient> fleet = new ArrayList<>();
    for (int i = 0; i < COUNT; i++) {
      fleet.add(CacheClient.start(config(a, i % builds), entries -> {}));
      Thread.sleep(3);
    }
    for (int i = 0; fleet.stream().anyMatch(c -> c.counters().bootNs() == 0); Thread.sleep(100))
      if (++i > 600) Runtime.getRuntime().halt(2);
    System.out.println("(all have their pack)");
    Thread.sleep(3000);
    long began = System.nanoTime();
    String out =
        new String(
            new ProcessBuilder(a[2], "status", "--cache", a[1], "--key-file", a[0])
                .redirectErrorStream(true)
                .start()
                .getInputStream()
                .readAllBytes());
    int counted =
        Pattern.compile("of (\\d+) instances")
            .matcher(out)
            .results()
            .mapToInt(m -> Integer.parseInt(m.group(1)))
            .sum();
    boolean warned = out.contains("Warning");
    System.out.printf(
        "%d builds: expected %d instances, got %d in %.1f s; a warning: %s%n",
        builds, COUNT, counted, (System.nanoTime() - began) / 1e9, warned);
    if (builds < COUNT) fleet.forEach(CacheClient::close);
    return counted >= COUNT * 0.95 || warned;
  }
}
