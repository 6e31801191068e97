package fleetwarm.lab.baselines;

import fleetwarm.app.GuestOutput;
import fleetwarm.app.InstanceClasses;
import fleetwarm.app.classpath.BuildClasses;
import fleetwarm.app.classpath.PluginPath;
import fleetwarm.app.replay.Replay;
import fleetwarm.app.requests.Handler;
import fleetwarm.app.tiering.Thresholds;
import fleetwarm.app.tiering.Tiering;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.Service;
import fleetwarm.sharing.cli.StatisticsFile;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Does what {@code fleetwarm replay} does, with local files in place of the cache. It trusts them
 * blindly, which is why it is not part of the product.
 *
 * <p>Options: {@code --pack FILE} or {@code --profiles FILE} to start from, and {@code --record
 * FOLDER} to leave such files for later starts.
 */
public final class BaselineInstance extends Thread {
  private final Map<String, String> options = new HashMap<>();
  private final Map<String, String> settings = new HashMap<>();
  private final String serviceClass;
  private final GuestOutput output = new GuestOutput();
  private final Replay replay = new Replay(new FileInputStream(FileDescriptor.in), output.out);
  private final CompileWaiter compiles = new CompileWaiter();

  private BaselineInstance(String[] words) {
    super(null, null, "fleetwarm-guest", Guest.STACK_BYTES);
    for (int i = 0; i < words.length - 1; i++) {
      if (words[i].startsWith("-D")) {
        int equals = words[i].indexOf('=');
        settings.put(words[i].substring(2, equals), words[i].substring(equals + 1));
      } else {
        options.put(words[i], words[++i]);
      }
    }
    serviceClass = words[words.length - 1];
  }

  public static void main(String[] words) {
    new BaselineInstance(words).start();
  }

  @Override
  public void run() {
    try {
      replay();
      System.exit(0);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      e.printStackTrace(output.err);
      System.exit(1);
    }
  }

  private void replay() throws IOException, InterruptedException {
    InstanceClasses classes =
        new InstanceClasses(
            BuildClasses.read(required("-cp")), new PluginPath(options.get("--plugin-path")));
    Guest guest = new Guest(classes, new Host(settings, System.getenv(), output.out, output.err));
    LocalPack pack = options.containsKey("--pack") ? new LocalPack(read("--pack")) : null;
    Recorder recorder = options.containsKey("--record") ? new Recorder(pack) : null;
    Tiering tiering =
        Tiering.start(
            guest,
            Thresholds.standard(),
            compiles,
            recorder != null ? recorder : pack,
            new Waker());
    Map<String, Number> extra = new HashMap<>();
    if (recorder != null) {
      guest.machine().setTier(recorder.recordProfiles(tiering));
    } else if (options.containsKey("--profiles")) {
      Profiles profiles = new Profiles(read("--profiles"));
      guest.machine().setTier(new EagerTier(tiering, compiles, profiles, guest.machine().modules));
      extra.put("pack_bytes", new File(required("--profiles")).length());
    }

    replay.run(new Requests(guest.service(serviceClass), tiering, recorder));

    output.out.flush();
    if (recorder != null) {
      recorder.save(new File(required("--record")).toPath(), guest.machine().modules);
    }
    Map<String, Number> statistics = tiering.statistics();
    statistics.put("compile_cpu_ms", compiles.cpuNanos() / 1e6);
    statistics.putAll(extra);
    StatisticsFile.write(new File(required("--stats")), classes.get(), statistics);
  }

  private String required(String option) {
    return Objects.requireNonNull(options.get(option), option);
  }

  private byte[] read(String option) throws IOException {
    try (InputStream in = new FileInputStream(required(option))) {
      return in.readAllBytes();
    }
  }

  private final class Waker implements Runnable {
    @Override
    public void run() {
      replay.wake();
    }
  }

  private record Requests(Service service, Tiering tiering, @Nullable Recorder recorder)
      implements Handler {
    @Override
    public String handle(String request) {
      if (recorder != null) {
        recorder.profiles().countRequest();
      }
      return service.handle(request);
    }

    @Override
    public boolean work() {
      return tiering.work();
    }

    @Override
    public Map<String, ? extends Number> statistics() {
      return tiering.statistics();
    }

    @Override
    public byte[] explain(byte[] sealedQuestion) throws Refusal {
      throw new Refusal("a baseline has no fleet key");
    }
  }
}
