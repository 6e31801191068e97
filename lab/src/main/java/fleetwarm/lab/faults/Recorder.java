package fleetwarm.lab.faults;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Keeps a record: each line is the kind of an {@link Event}, a space, and its fields as JSON. */
final class Recorder implements AutoCloseable {
  private static final Gson JSON = new Gson();

  private final long originUs = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
  private final Writer out;

  Recorder(Path file) throws IOException {
    out = Files.newBufferedWriter(file);
  }

  static List<Event> read(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      if (!line.isBlank()) {
        events.add(parse(line.strip(), file));
      }
    }
    return events;
  }

  static String line(Event event) {
    return event.getClass().getSimpleName() + " " + JSON.toJson(event);
  }

  /** Unix time that never steps back. */
  long nowUs() {
    return originUs + System.nanoTime() / 1000;
  }

  void add(Event event) {
    String line = line(event) + "\n";
    try {
      out.write(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private static Event parse(String line, Path file) {
    String problem = "a line of " + file + " is no event: " + line;
    Class<?> kind =
        Arrays.stream(Event.class.getPermittedSubclasses())
            .filter(candidate -> line.startsWith(candidate.getSimpleName() + " {"))
            .findAny()
            .orElseThrow(() -> new LabException(problem));
    try {
      return (Event) JSON.fromJson(line.substring(line.indexOf('{')), kind);
    } catch (JsonParseException e) {
      throw new LabException(problem + " (" + e.getMessage() + ")");
    }
  }
}
