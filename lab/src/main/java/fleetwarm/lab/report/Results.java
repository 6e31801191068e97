package fleetwarm.lab.report;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonDeserializer;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that was measured in some shares of a rollout.
 *
 * @param plan in words; equal in all shares
 * @param nodeCpuSeconds NaN if the nodes were elsewhere and nobody has said
 */
public record Results(
    String plan,
    int shares,
    List<Integer> sharesIncluded,
    List<Mark> marks,
    double nodeCpuSeconds,
    Audit audit,
    List<Life> lives) {
  /**
   * The saved publishes that were fetched by name after the rollout, and what was wrong with them.
   *
   * @param savedSeconds for each seeder, when in the rollout each of its publishes was saved
   */
  public record Audit(List<List<Double>> savedSeconds, List<String> problems) {
    public static final Audit NONE = new Audit(List.of(), List.of());

    public long fetched() {
      return savedSeconds.stream().mapToLong(List::size).sum();
    }

    Audit and(Audit other) {
      return new Audit(
          Stream.concat(savedSeconds.stream(), other.savedSeconds.stream()).toList(),
          Stream.concat(problems.stream(), other.problems.stream()).toList());
    }
  }

  /** A fault, so many seconds after the start of the rollout. */
  public record Mark(double seconds, String text) {}

  // JSON has no numbers for "never" and "not measured", so they are "Infinity" and "NaN".
  private static final Gson GSON =
      new GsonBuilder()
          .registerTypeAdapter(
              Double.class, (JsonSerializer<Double>) (value, type, context) -> toJson(value))
          .registerTypeAdapter(
              double.class, (JsonSerializer<Double>) (value, type, context) -> toJson(value))
          .registerTypeAdapter(
              double.class, (JsonDeserializer<Double>) (json, type, context) -> json.getAsDouble())
          .create();

  public static Results read(Path file) throws IOException {
    try {
      Results results = GSON.fromJson(Files.readString(file), Results.class);
      if (results == null
          || results.lives() == null
          || results.audit() == null
          || results.audit().savedSeconds() == null) {
        throw new JsonParseException("it lacks instances or an audit");
      }
      return results;
    } catch (JsonParseException e) {
      throw new LabException(file + " is not the results.json of a rollout: " + e.getMessage());
    }
  }

  /** Joins shares, of which none may be missing: a lost share could hide a failure. */
  static Results merge(List<Results> parts, List<Mark> moreMarks, double nodeCpuSeconds) {
    Results first = parts.get(0);
    if (parts.stream().anyMatch(p -> !p.plan.equals(first.plan) || p.shares != first.shares)) {
      throw new LabException("these results are from different rollouts");
    }
    List<Integer> included =
        parts.stream().flatMap(p -> p.sharesIncluded.stream()).sorted().toList();
    if (included.size() != first.shares || included.stream().distinct().count() != first.shares) {
      throw new LabException("expected each of " + first.shares + " shares once, not " + included);
    }
    return new Results(
        first.plan,
        first.shares,
        included,
        Stream.concat(parts.stream().flatMap(p -> p.marks.stream()), moreMarks.stream()).toList(),
        Double.isNaN(nodeCpuSeconds) ? first.nodeCpuSeconds : nodeCpuSeconds,
        parts.stream().map(Results::audit).reduce(Audit.NONE, Audit::and),
        parts.stream().flatMap(part -> part.lives.stream()).toList());
  }

  public List<Life> of(Life.Role... roles) {
    return lives.stream().filter(life -> List.of(roles).contains(life.role())).toList();
  }

  List<Life> failed() {
    return lives.stream().filter(life -> life.failure() != null).toList();
  }

  String toJson() {
    return GSON.toJson(this);
  }

  private static JsonPrimitive toJson(Double value) {
    return Double.isFinite(value) ? new JsonPrimitive(value) : new JsonPrimitive(value.toString());
  }
}
