package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.FleetKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedNodeTest extends Fixture {
  /** Somebody's program, whose JVM remembers every name for an hour. */
  public static final class Program {
    public static void main(String[] args) throws Exception {
      Security.setProperty("networkaddress.cache.ttl", "3600");
      Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
      Files.writeString(hosts, "127.0.0.2 cache-0.invalid\n");
      List<Address> addresses = Address.parseList("cache-0.invalid:" + args[0]);
      var config = new CacheClient.Config(addresses, FleetKey.read(Path.of(args[1])), BUILD, "");
      Recorder recorder = new Recorder();
      CacheClient.start(config, recorder);
      eventually(() -> !recorder.reachable.isEmpty());

      Files.writeString(hosts, "# moved\r\n127.0.0.1\tother Cache-0.invalid # here");
      eventually(() -> recorder.booted);
      assertThat(recorder.reachable).containsExactly(false, true);
      assertThat(Security.getProperty("networkaddress.cache.ttl")).isEqualTo("3600");
    }
  }

  @Test
  void follow_nameGetsANewAddress_findsItWhateverTheJvmRemembers(@TempDir Path folder)
      throws Exception {
    key.create(folder.resolve("key"));
    Path log = folder.resolve("log");
    Process program =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName(),
                Integer.toString(cluster(1, "a").get(0).address().port()),
                folder.resolve("key").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();

    assertThat(program.waitFor(3L * PATIENCE_MS, TimeUnit.MILLISECONDS)).isTrue();
    assertThat(program.exitValue()).as(Files.readString(log)).isZero();
  }
}
