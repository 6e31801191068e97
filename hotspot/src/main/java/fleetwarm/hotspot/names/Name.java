package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.Digest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A way to find something in a process. Names with equal bytes are equal. */
public abstract class Name {
  private volatile byte @Nullable [] encoded;
  private volatile long id;

  /**
   * Looks for what is named, with no effect that the service can see. Returns null if it is not
   * there yet. Once it has been found, it must be what every later search would find, or as good.
   */
  protected abstract @Nullable Object find(World world);

  /** Writes a byte for the kind, then the parts. */
  protected abstract void write(ByteWriter out);

  @Override
  public abstract String toString();

  /** Reads what {@link #writeTo} wrote. It is taken apart only if it has to be looked for. */
  public static Name read(ByteReader in) {
    Name name = new Received();
    name.encoded = in.bytes();
    return name;
  }

  /** Stands for this name in code, and in a {@link World}. */
  public final long id() {
    if (id == 0) {
      id = Digest.of(encoded());
    }
    return id;
  }

  public final ByteWriter writeTo(ByteWriter out) {
    return out.bytes(encoded());
  }

  /** Its length in bytes. */
  public final int size() {
    return encoded().length;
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

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Name name && Arrays.equals(encoded(), name.encoded()));
  }

  @Override
  public final int hashCode() {
    return (int) id();
  }

  private static final class Received extends Name {
    /** A claim that waits looks again and again. */
    private @Nullable Name decoded;

    @Override
    protected @Nullable Object find(World world) {
      Name name = decoded != null ? decoded : Names.decode(encoded());
      decoded = name;
      return name.find(world);
    }

    @Override
    protected void write(ByteWriter out) {
      out.raw(encoded());
    }

    @Override
    public String toString() {
      return Names.decode(encoded()).toString();
    }
  }
}
