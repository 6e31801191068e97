package fleetwarm.lab.baselines;

import fleetwarm.app.tiering.Tiering;
import fleetwarm.runtime.model.Modules;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Inbox;
import fleetwarm.sharing.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps all code that a run installs or compiles, and its profiles, and saves them at its end. */
final class Recorder implements Transport {
  // The files that it leaves. The packs differ only in their claims; see ClaimTrimmer.
  static final String CHECKED_PACK = "checked.pack";
  static final String WAITING_PACK = "waiting.pack";
  static final String FLOOR_PACK = "floor.pack";
  static final String PROFILES = "profiles";

  private final @Nullable LocalPack given;
  private final List<Entry> compiled = new ArrayList<>();
  private @Nullable ProfileRecorder profiles;

  Recorder(@Nullable LocalPack given) {
    this.given = given;
  }

  @Override
  public void start(Inbox inbox) {
    if (given != null) {
      given.start(inbox);
    }
  }

  @Override
  public void report(long variant, boolean useful) {
    if (given != null) {
      given.report(variant, useful);
    }
  }

  ProfileRecorder recordProfiles(Tiering tiering) {
    profiles = new ProfileRecorder(tiering);
    return profiles;
  }

  ProfileRecorder profiles() {
    return Objects.requireNonNull(profiles);
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    compiled.add(new Entry(draft.routine(), draft.payload(), draft.parts()));
    return Parcel.SAVED;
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
