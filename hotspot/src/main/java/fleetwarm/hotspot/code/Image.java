package fleetwarm.hotspot.code;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.CallTarget;
import fleetwarm.hotspot.vm.CodeCache;
import fleetwarm.hotspot.vm.VmClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The code of one method or stub.
 *
 * @param symbols the ids of the names that it refers to; a method's own comes first
 * @param assumptions what HotSpot is to check and watch, repeated from the description for people
 * @param objects for each object that the description numbers, its symbol
 * @param speculationBytes how much the VM may read when the code loses a speculation
 * @param description sites, frame states and assumptions, as JVMCI's installer reads them
 */
public record Image(
    long[] symbols,
    List<Assumption> assumptions,
    int[] objects,
    int speculationBytes,
    Template code,
    Template data,
    Template description) {
  private static final int MAX_SPECULATION_BYTES = 1 << 24;

  /** What the ids of names stand for in this process. */
  public interface Symbols {
    /** Throws {@link MalformedException} for an id that it does not know. */
    Object valueOf(long id);
  }

  /** An image that is ready to install. Its owner is the value of its first symbol, if any. */
  public record Ready(CodeCache.Linked linked, int speculationBytes, @Nullable Object owner) {}

  public byte[] encode() {
    ByteWriter out = new ByteWriter().unsigned(symbols.length);
    for (long id : symbols) {
      out.unsigned(id);
    }
    ByteWriter listed = new ByteWriter();
    for (Assumption assumption : assumptions) {
      assumption.write(listed);
    }
    out.bytes(listed.toByteArray()).unsigned(objects.length);
    for (int symbol : objects) {
      out.unsigned(symbol);
    }
    out.unsigned(speculationBytes);
    code.write(out);
    data.write(out);
    description.write(out);
    return out.toByteArray();
  }

  /** Reads what {@link #encode} gave, straight into this process's terms. */
  public static Ready link(ByteReader in, Symbols world) {
    Object[] values = new Object[in.count()];
    long[] addresses = new long[values.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = world.valueOf(in.unsigned());
      addresses[i] = addressOf(values[i]);
    }
    in.skip(in.count());
    Object[] objects = new Object[in.count()];
    for (int i = 0; i < objects.length; i++) {
      objects[i] = values[in.below(values.length)];
    }
    int speculationBytes = in.below(MAX_SPECULATION_BYTES);
    CodeCache.Linked linked =
        new CodeCache.Linked(
            Template.fill(in, addresses),
            Template.fill(in, addresses),
            Template.fill(in, addresses),
            objects);
    in.expectEnd();
    return new Ready(linked, speculationBytes, values.length == 0 ? null : values[0]);
  }

  /** Reads what {@link #encode} gave, for a tool. An instance uses {@link #link}. */
  public static Image decode(ByteReader in) {
    long[] symbols = new long[in.count()];
    Arrays.setAll(symbols, i -> in.unsigned());
    List<Assumption> assumptions = new ArrayList<>();
    for (ByteReader listed = new ByteReader(in.bytes()); listed.remaining() > 0; ) {
      assumptions.add(Assumption.read(listed, symbols.length));
    }
    int[] objects = new int[in.count()];
    Arrays.setAll(objects, i -> in.below(symbols.length));
    Image image =
        new Image(
            symbols,
            assumptions,
            objects,
            in.below(MAX_SPECULATION_BYTES),
            Template.read(in, symbols.length),
            Template.read(in, symbols.length),
            Template.read(in, symbols.length));
    in.expectEnd();
    return image;
  }

  private static long addressOf(Object value) {
    if (value instanceof CallTarget target) {
      return target.address();
    }
    return value instanceof Class<?> type ? VmClass.addressOf(type) : 0;
  }
}
