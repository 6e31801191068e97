package fleetwarm.lab.baselines;

import fleetwarm.app.tiering.Cache;
import fleetwarm.app.tiering.Tiering;
import fleetwarm.runtime.model.Modules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Keeps all code that a run installs or compiles, and its profiles, and saves them at its end. */
final class Recorder implements Cache {
  // The files that it leaves. The packs differ only in their claims; see ClaimTrimmer.
  static final String CHECKED_PACK = "checked.pack";
  static final String WAITING_PACK = "waiting.pack";
  static final String FLOOR_PACK = "floor.pack";
  static final String PROFILES = "profiles";

  private final @Nullable LocalPack given;
  private final Queue<Entry> compiled = new ConcurrentLinkedQueue<>();
  private @Nullable ProfileRecorder profiles;

  Recorder(@Nullable LocalPack given) {
    this.given = given;
  }

  @Override
  public void start(Tiering tiering) {
    profiles = new ProfileRecorder(tiering);
    if (given != null) {
      given.start(tiering);
    }
  }

  ProfileRecorder profiles() {
    return Objects.requireNonNull(profiles);
  }

  @Override
  public void publish(String name, long hotness, byte[] payload, List<List<byte[]>> parts) {
    compiled.add(new Entry(name, payload, parts));
  }

  void save(Path folder, Modules modules) throws IOException {
    List<Entry> entries = new ArrayList<>(given == null ? List.of() : given.used());
    entries.addAll(compiled);
    ClaimTrimmer trimmer = new ClaimTrimmer(modules);
    Files.createDirectories(folder);
    Files.write(folder.resolve(CHECKED_PACK), LocalPack.write(entries));
    Files.write(
        folder.resolve(WAITING_PACK),
        LocalPack.write(entries.stream().map(trimmer::keepingAllWaits).toList()));
    Files.write(
        folder.resolve(FLOOR_PACK),
        LocalPack.write(entries.stream().map(trimmer::keepingNeededWaits).toList()));
    Files.write(folder.resolve(PROFILES), profiles().write());
  }
}
