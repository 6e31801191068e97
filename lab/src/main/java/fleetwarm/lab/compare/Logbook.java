package fleetwarm.lab.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A folder with a comparison's readings and seeded stores, from which a later command goes on. */
final class Logbook {
  private static final Gson JSON = new GsonBuilder().serializeSpecialFloatingPointValues().create();

  private final Path folder;
  private final List<Reading> readings = new CopyOnWriteArrayList<>();
  private final Scratch scratch;

  Logbook(Path folder, Scratch scratch) throws IOException {
    this.scratch = scratch;
    this.folder = Files.createDirectories(folder).toAbsolutePath();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.reading")) {
      for (Path file : files) {
        readings.add(JSON.fromJson(Files.readString(file), Reading.class));
      }
    }
  }

  void add(Reading reading) throws IOException, InterruptedException {
    // A run that is ended with the command takes that for its failure.
    if (!scratch.isClosed()) {
      Workspace.keep(
          folder.resolve(reading.step() + "-" + UUID.randomUUID() + ".reading"),
          draft -> Files.writeString(draft, JSON.toJson(reading)));
      readings.add(reading);
    }
  }

  Stream<Reading> readings() {
    return readings.stream();
  }

  /** The folder for the store of a seeder's node. */
  Path store(String heat, String variant, int seeder) {
    byte[] name = String.join(" ", heat, variant, "" + seeder).getBytes(UTF_8);
    return folder.resolve("store-" + Workspace.digest(List.of(name)));
  }
}
