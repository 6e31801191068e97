import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.*;

/**
 * Publishes without a break, with the client of any release, and prints the record's lines as
 * Clients.java would. Usage: {@code Earlier KEY_FILE ADDRESSES BUILD...}
 */
public final class Earlier {
  public static void main(String[] args) throws Exception {
    FleetKey key = FleetKey.read(Path.of(args[0]));
    List<Address> nodes = Address.parseList(args[1]);
    for (int i = 2; i < args.length; i++) {
      String build = args[i];
      var config = new CacheClient.Config(nodes, key, Hash.of(build.getBytes(UTF_8)), "");
      CacheClient client = CacheClient.startWithoutReceiving(config);
      int pauseMs = 4 * (i - 2) * (i - 2);
      new Thread(() -> publish(client, build, pauseMs)).start();
    }
  }

  static void publish(CacheClient client, String build, int pauseMs) {
    Random random = new Random();
    try {
      while (true) {
        String routine = "r" + random.nextInt(1 + random.nextInt(3_000));
        byte[] code = new byte[8 + random.nextInt(random.nextInt(100) == 0 ? 300_000 : 2_000)];
        byte[] claim = new byte[16];
        random.nextBytes(code);
        random.nextBytes(claim);
        MessageDigest sha = MessageDigest.getInstance("SHA-256");
        sha.update((routine + " " + code.length).getBytes(UTF_8));
        sha.update(code);
        sha.update((byte) 1);
        String digest = HexFormat.of().formatHex(sha.digest(Arrays.copyOf(claim, 17)), 0, 8);
        long began = System.currentTimeMillis();
        Publication sent = client.publish(routine, 1, code, List.of(List.of(claim)));
        String name = sent.entry().name().toString();
        print("sent", began, "near", build, routine, name.substring(0, 16), digest);
        if (sent.await(60_000) == Publication.State.SAVED)
          print("saved", System.currentTimeMillis() + 1, digest, sent.epoch(), build, name);
        Thread.sleep(pauseMs);
      }
    } catch (Exception e) {
      print("crash", System.currentTimeMillis(), "an earlier client:", e);
    }
  }

  static void print(Object... fields) {
    System.out.println(String.join(" ", Arrays.stream(fields).map(String::valueOf).toList()));
  }
}
