package fleetwarm.lab.compare;

import java.util.ArrayList;
import java.util.List;

/** A table whose columns are as narrow as their cells allow. */
final class Grid {
  private final List<List<String>> rows = new ArrayList<>();

  void row(String... first) {
    rows.add(new ArrayList<>());
    cells(first);
  }

  /** Adds to the last row. */
  void cells(String... more) {
    rows.get(rows.size() - 1).addAll(List.of(more));
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        line.append(row.get(column))
            .append(" ".repeat(2 + width(column) - row.get(column).length()));
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }

  private int width(int column) {
    return rows.stream()
        .mapToInt(row -> column < row.size() ? row.get(column).length() : 0)
        .max()
        .orElse(0);
  }
}
