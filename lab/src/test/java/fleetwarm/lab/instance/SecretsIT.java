package fleetwarm.lab.instance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.instance.Sandbox.Running;
import fleetwarm.lab.support.Folders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A service holds a key, a PIN and clock readings in primitive statics, and shares its code. */
class SecretsIT {
  private static final String SIGNER =
      """
      public class Signer {
        static final long KEY = Long.parseLong(System.getenv("SIGNING_KEY"));
        static final int PIN = Integer.getInteger("pin");
        static final int RATE = Integer.getInteger("rate", 3);
        static final long STARTED = System.currentTimeMillis();
        static final long SEED = System.nanoTime();
        public static String handle(String request) {
          long x = Long.parseLong(request);
          return x == PIN || x == STARTED || x == SEED ? "admin" : "sig " + (x ^ KEY) * RATE;
        }
      }
      """;
  private static final String HANDLE = "Signer.handle(Ljava/lang/String;)Ljava/lang/String;";
  private static final String KEY = "81985529216486895";
  private static final String PIN = "90210777";

  @AutoClose private static Sandbox box;
  private static String cache;
  private static String inspect;

  @BeforeAll
  static void seed() throws Exception {
    box = new Sandbox();
    box.compile("classes", SIGNER);
    cache = box.cache(Sandbox.freePort());
    inspect = "inspect -cp classes --cache " + cache + " " + HANDLE;
    Running seeder = serve(KEY, "-Dpin=" + PIN + " -Drate=77 --public rate");
    String address = seeder.address();
    Sandbox.await(
        () -> {
          box.curl(address + "/handle?[1-500]", "-d", "0");
          return box.metric(address, "published_saved") > 0 && box.run(inspect).status() == 0;
        });
    seeder.terminate();
  }

  @Test
  void inspect_showsOnlyTheValueThatWasCalledPublic() throws Exception {
    assertThat(box.run(inspect).out())
        .contains("RATE is 77", "Signer.KEY", "Signer.PIN", "Signer.STARTED", "Signer.SEED")
        .doesNotContain(KEY, PIN, "KEY is", "PIN is", "STARTED is", "SEED is");
  }

  /** So small a store is all in the node's log, which is not compressed. */
  @Test
  void nodesDisk_holdsTheEntryAndNoSecret() throws Exception {
    StringBuilder disk = new StringBuilder();
    Map<String, byte[]> files = Folders.read(box.path("data"));
    // Its 24 MB are random, and hold any four bytes in one run of 180.
    assertThat(files.remove("node-0/ballast")).isNotNull();
    files.values().forEach(file -> disk.append(text(file)));

    assertThat(disk.indexOf(HANDLE)).as("the entry").isPositive();
    for (String secret : List.of(KEY, PIN)) {
      String encoded = text(new ByteWriter().signed(Long.parseLong(secret)).toByteArray());
      assertThat(List.of(disk.indexOf(encoded), disk.indexOf(secret))).as(secret).containsOnly(-1);
    }
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  @Test
  void serve_withItsOwnSecrets_runsTheSeedersCode() throws Exception {
    String address = serve("5", "-Dpin=1 -Drate=77").address();
    Sandbox.await(() -> box.metric(address, "entries_received") > 0);

    assertThat(box.curl(address + "/handle", "-d", "2")).isEqualTo("sig " + 7 * 77);
    assertThat(box.curl(address + "/handle", "-d", "1")).isEqualTo("admin");
    assertThat(box.metric(address, "installed_from_cache")).isPositive();
    assertThat(box.metric(address, "rejected")).isZero();
  }

  @Test
  void explain_showsNeitherInstancesSecrets() throws Exception {
    String address = serve("5", "-Dpin=1 -Drate=31337").address();
    Sandbox.await(() -> box.metric(address, "entries_received") > 0);
    box.curl(address + "/handle", "-d", "2");

    assertThat(box.run("explain --instance " + address + " Signer.handle").out())
        .contains("RATE is 77", "RATE is private to this instance")
        .doesNotContain(KEY, PIN, "31337");
  }

  private static Running serve(String key, String options) throws Exception {
    List<String> command = new ArrayList<>(List.of(Sandbox.LAUNCHER));
    String words = "serve -cp classes --listen 127.0.0.1:0 --cache " + cache + " " + options;
    command.addAll(List.of((words + " Signer").split(" ")));
    return box.start(Map.of("SIGNING_KEY", key), command);
  }
}
