import fleetwarm.protocol.*;
import java.util.*;
import java.util.concurrent.*;

/** Saves many small builds on a lone node, each with a name and the notes that seeders leave. */
public final class Releases extends Clients {
  Releases(String group, String addresses) {
    super(group, addresses);
  }

  public static void main(String[] args) throws Exception {
    serve(args, Releases::new);
  }

  @Override
  Object obey(String command, String[] w) throws Exception {
    if (!command.equals("releases")) return super.obey(command, w);
    List<Callable<Void>> jobs = new ArrayList<>(); // PREFIX BUILDS TRAITS RUNS
    for (int i = 0; i < number(w[1]); i++) {
      String build = w[0] + i, name = w[0].replace("/", "") + "-" + i;
      jobs.add(() -> release(build, name, number(w[2]), number(w[3])));
    }
    try (var workers = Executors.newFixedThreadPool(16)) {
      for (Future<Void> job : workers.invokeAll(jobs)) job.get();
    }
    return "done";
  }

  Void release(String build, String name, int traitCount, int runs) {
    Hash fingerprint = hash(build);
    long atMs = System.currentTimeMillis();
    Map<String, String> traits = new LinkedHashMap<>(Map.of(Traits.MAIN_CLASS, "Main"));
    for (int i = 0; i < traitCount; i++)
      traits.put("lib/spring-boot-autoconfigure-3.5." + i + ".jar", name(fingerprint));
    List<Note> notes = new ArrayList<>();
    notes.add(new Note(Note.Kind.NAME, name, atMs / 1_000));
    notes.add(Note.seeded(name));
    notes.add(new Note(Note.Kind.TRAITS, Traits.of(traits).text(), atMs / 1_000));
    for (int i = 0; i < runs; i++)
      notes.add(new Run(name, "c" + i, atMs + i, "", "", Run.State.SEEDED, "x".repeat(80)).note());
    Chunk code = Chunk.of(bytes(random(), 300));
    List<Chunk> chunks = new ArrayList<>(List.of(code));
    List<Entry> entries = new ArrayList<>();
    entries.add(Entry.of(new Label(fingerprint, "r", "", 1, 1), code.hash(), List.of()));
    for (Note note : notes) {
      entries.add(note.entry(fingerprint, ""));
      chunks.add(note.chunk());
    }
    var publish = new Request.Publish(fingerprint, 0, entries, chunks);
    Answer answer = post(keyOf(build), addresses.get(0), publish, 30_000, null);
    if (!(answer instanceof Answer.Published)) throw new IllegalStateException("" + answer);
    return null;
  }
}
