import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Gives builds a long history through the library, with the notes that seeders and tools save. */
public final class Notes extends Clients {
  Notes(String group, String addresses) {
    super(group, addresses);
  }

  public static void main(String[] args) throws Exception {
    serve(args, Notes::new);
  }

  @Override
  Object obey(String command, String[] w) throws Exception {
    long atS = System.currentTimeMillis() / 1_000;
    switch (command) {
      case "name" -> save(w[0], List.of(new Note(Note.Kind.NAME, w[1], atS))); // BUILD NAME
      case "history" -> history(w[0], number(w[1])); // PREFIX BUILDS
      case "pins" -> pin(w[0], number(w[1])); // BUILD TIMES
      default -> {
        return super.obey(command, w);
      }
    }
    return "done";
  }

  CacheAdmin admin(String build) {
    return new CacheAdmin(addresses, keyOf(build), Duration.ofSeconds(20));
  }

  Void save(String build, List<Note> notes) throws Exception {
    try (CacheAdmin admin = admin(build)) {
      for (Note note : notes) admin.save(hash(build), note);
    }
    return null;
  }

  /** Each build gets 64 notes of seeders' runs, 28 KB in all. */
  void history(String prefix, int builds) throws Exception {
    List<Note> notes = new ArrayList<>();
    for (int i = 1; i <= 64; i++)
      notes.add(new Run("", "c" + i, i, "", "", Run.State.SEEDED, "x".repeat(400)).note());
    List<Callable<Void>> jobs = new ArrayList<>();
    for (int i = 0; i < builds; i++) {
      String build = prefix + i;
      fill(build, 1, 100, 0);
      jobs.add(() -> save(build, notes));
    }
    try (var workers = Executors.newFixedThreadPool(16)) {
      for (Future<Void> job : workers.invokeAll(jobs)) job.get();
    }
  }

  void pin(String build, int times) throws Exception {
    try (CacheAdmin admin = admin(build)) {
      for (int i = 0; i < times; i++)
        admin.pin(
            admin.status().stream()
                .flatMap(node -> node.status().builds().stream())
                .filter(each -> each.fingerprint().equals(hash(build)))
                .reduce(NodeStatus.Build::and)
                .orElseThrow());
    }
  }
}
