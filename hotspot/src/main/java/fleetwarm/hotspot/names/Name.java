package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.Digest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A way to find something in a process. Names with equal bytes are equal. */
public abstract class Name {
  /** Short enough for code to carry many. {@link World} notices when two names share an id. */
  private static final int ID_BITS = 42;

  private volatile byte @Nullable [] encoded;
  private volatile long id = -1;

  /**
   * Looks for what is named, with no effect that a guest can see. Returns null if it is not there
   * yet. Once it has been found, it must be what every later search would find, or as good.
   */
  protected abstract @Nullable Object find(World world);

  /** Writes a byte for the kind, then the parts. */
  protected abstract void write(ByteWriter out);

  @Override
  public abstract String toString();

  static long idOf(byte[] encoded) {
    return Digest.of(encoded) >>> (Long.SIZE - ID_BITS);
  }

  /** Stands for this name in code. */
  public final long id() {
    if (id < 0) {
      id = idOf(encoded());
    }
    return id;
  }

  /** Writes it such that {@link Names#read} can skip a name that it knows. */
  public final ByteWriter writeTo(ByteWriter out) {
    return out.bytes(encoded());
  }

  final byte[] encoded() {
    byte[] bytes = encoded;
    if (bytes == null) {
      ByteWriter out = new ByteWriter();
      write(out);
      bytes = out.toByteArray();
      encoded = bytes;
    }
    return bytes;
  }

  final void setEncoded(byte[] bytes, long theirId) {
    encoded = bytes;
    id = theirId;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Name name && Arrays.equals(encoded(), name.encoded()));
  }

  @Override
  public final int hashCode() {
    return (int) id();
  }
}
