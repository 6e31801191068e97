package fleetwarm.hotspot.aot;

import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Fills a folder with an AOT cache and its key. The launcher has read the service's options as it
 * does for a start, has locked the folder, and has then become this program.
 */
public final class Prepare {
  private final Order order;
  private final AotFolder folder;

  private Prepare(Order order) throws IOException {
    this.order = order;
    folder = new AotFolder(order.file("folder"));
  }

  /** Takes what to do, and the {@link Order} as its standard input. */
  public static void main(String[] words) {
    int status = 1;
    try {
      Prepare prepare = new Prepare(new Order(System.in.readAllBytes()));
      switch (words[0]) {
        case "run" -> prepare.makeFromARun();
        case "seeder" -> prepare.makeFromASeeder();
        case "fetch" -> prepare.fetch();
        default -> prepare.dropIfRevoked();
      }
      status = 0;
    } catch (IOException e) {
      say(e.getMessage());
    } catch (InterruptedException | RuntimeException | Error e) {
      say("made no AOT cache: " + e);
    } finally {
      System.out.flush();
      // After a signal, an exit would wait for the hook of Training, which waits for this thread.
      Runtime.getRuntime().halt(status);
    }
  }

  private void makeFromARun() throws IOException, InterruptedException {
    try (Training training = new Training(order)) {
      // Only to fail before the run. The files count as they are after it.
      var unused = Sources.of(order);
      training.run();
      File classList = folder.draft("pid" + order.get("service"));
      if (!classList.exists()) {
        throw new IOException(
            "the JVM listed no classes. A script that stands for java must exec it.");
      }
      Sources sources = Sources.of(order);
      new Dump(order, folder).make(Contents.read(classList));
      training.failIfStopped();
      folder.install(order, sources, null);
    } finally {
      folder.removeDrafts();
    }
    System.out.println(order.file("folder"));
  }

  /** The first seeder's cache serves them all. */
  private void makeFromASeeder() throws IOException, InterruptedException {
    Sources sources = Sources.of(order);
    AotCarrier carrier = null;
    boolean isFetched = false;
    try {
      carrier = new AotCarrier(order, CarriedName.of(order, sources));
      carrier.fetch(folder.draft());
      isFetched = true;
    } catch (IOException e) {
      say(e.getMessage());
    }
    try {
      if (!isFetched) {
        new Dump(order, folder).make(order.get("classes"));
      }
      folder.install(order, sources, carrier);
    } finally {
      folder.draft().delete();
    }
    folder.removeDrafts();
    say("the AOT cache is in " + order.file("folder"));
    if (carrier != null && !isFetched) {
      carrier.publish(folder.cache());
    }
  }

  private void fetch() throws IOException, InterruptedException {
    Sources sources = Sources.of(order);
    AotCarrier carrier = new AotCarrier(order, CarriedName.of(order, sources));
    File draft = folder.draft();
    try {
      carrier.fetch(draft);
      folder.install(order, sources, carrier);
    } finally {
      // Until there is a cache, a seeder needs its own drafts.
      draft.delete();
    }
    folder.removeDrafts();
  }

  private void dropIfRevoked() throws IOException, InterruptedException {
    try {
      new AotCarrier(order, order.get("name")).dropIfRevoked();
    } catch (IOException e) {
      say("the folder keeps its AOT cache, whether or not that is revoked: " + e.getMessage());
    }
  }

  private static void say(@Nullable String message) {
    System.err.println("fleetwarm: " + message);
  }
}
