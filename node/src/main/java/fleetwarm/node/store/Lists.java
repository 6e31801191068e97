package fleetwarm.node.store;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Lists as the node's formats hold them: a count, then the items. */
public final class Lists {
  private Lists() {}

  public static <T> List<T> read(ByteReader in, Function<ByteReader, T> item) {
    List<T> items = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      items.add(item.apply(in));
    }
    return items;
  }

  public static <T> void write(ByteWriter out, List<T> items, BiConsumer<T, ByteWriter> item) {
    out.unsigned(items.size());
    items.forEach(each -> item.accept(each, out));
  }

  /** A copy of the last {@code count} items, or of all if there are fewer. */
  public static <T> List<T> last(List<T> items, int count) {
    return List.copyOf(items.subList(Math.max(0, items.size() - count), items.size()));
  }
}
