package fleetwarm.lab.bench;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.reflect.TypeToken;
import fleetwarm.lab.measure.Figures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one kind of start.
 *
 * @param runs each one's figures, by the name of the {@link Row}
 */
record Column(String name, List<Map<String, Double>> runs) {
  private static final Gson JSON = new GsonBuilder().serializeSpecialFloatingPointValues().create();

  static Column of(String name, List<Judged> runs, List<Row> rows) {
    return new Column(
        name,
        runs.stream()
            .map(
                run ->
                    rows.stream()
                        .collect(
                            Collectors.toMap(Row::name, row -> row.figure().applyAsDouble(run))))
            .toList());
  }

  /** What {@link #appendTo} has written, which may be nothing. */
  static Column read(String name, @Nullable Path file) throws IOException {
    List<Map<String, Double>> runs = new ArrayList<>();
    if (file != null && Files.exists(file)) {
      for (String line : Files.readAllLines(file)) {
        runs.add(JSON.fromJson(line, new TypeToken<Map<String, Double>>() {}));
      }
    }
    return new Column(name, runs);
  }

  void appendTo(Path file) throws IOException {
    List<String> lines = runs.stream().map(JSON::toJson).toList();
    Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  DoubleStream figures(Row row) {
    return runs.stream()
        .mapToDouble(run -> run.getOrDefault(row.name(), Double.NaN))
        .filter(figure -> !Double.isNaN(figure));
  }

  double median(Row row) {
    return Figures.median(figures(row));
  }
}
