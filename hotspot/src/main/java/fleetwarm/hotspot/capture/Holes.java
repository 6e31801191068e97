package fleetwarm.hotspot.capture;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Patch;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.LongMap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Bytes from which the seeder's values are being cut, with the symbols and patches so far. */
final class Holes {
  private final ByteWriter forms = new ByteWriter();
  private final List<Long> ids = new ArrayList<>();
  private final LongMap<Integer> indexes = new LongMap<>();
  private final List<Long> patches = new ArrayList<>();

  /** The index of a symbol. A claim must have the name. */
  int symbol(Name name, byte form) throws Refusal {
    long key = name.id() + form;
    Integer index = indexes.get(key);
    if (index == null) {
      if (ids.size() == Patch.MAX_SYMBOLS) {
        throw new Refusal(Reason.OBJECT, "it has too many constants");
      }
      index = ids.size();
      indexes.put(key, index);
      ids.add(name.id());
      forms.u8(form);
    }
    return index;
  }

  void patch(int at, int symbol, int kind) {
    patches.add(Patch.of(at, symbol, kind));
  }

  Image image(byte[][] parts) {
    int[] sizes = new int[parts.length];
    ByteWriter body = new ByteWriter();
    for (int i = 0; i < parts.length; i++) {
      sizes[i] = (parts[i].length + 7) & ~7;
      body.raw(Arrays.copyOf(parts[i], sizes[i]));
    }
    long[] symbols = new long[ids.size()];
    for (int i = 0; i < symbols.length; i++) {
      symbols[i] = ids.get(i);
    }
    ByteBuffer encoded =
        ByteBuffer.allocate(Patch.BYTES * patches.size()).order(ByteOrder.LITTLE_ENDIAN);
    for (long patch : patches) {
      encoded.putLong(patch);
    }
    return new Image(sizes, forms.toByteArray(), symbols, encoded.array(), body.toByteArray());
  }
}
