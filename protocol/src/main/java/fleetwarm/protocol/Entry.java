package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One published routine: a label, and the hashes of its code chunk and its claim parts. */
public final class Entry {
  private final Label label;
  private final Hash code;
  private final List<Hash> parts;
  private final byte[] encoded;
  private final Hash name;

  private Entry(Label label, Hash code, List<Hash> parts, byte[] encoded) {
    this.label = label;
    this.code = code;
    this.parts = List.copyOf(parts);
    this.encoded = encoded;
    this.name = Hash.of(encoded);
  }

  public static Entry of(Label label, Hash code, List<Hash> parts) {
    Limits.check("an entry's count of parts", parts.size(), Limits.ENTRY_PARTS);
    ByteWriter out = new ByteWriter();
    label.write(out);
    code.write(out);
    Fields.writeHashes(out, parts);
    return new Entry(label, code, parts, out.toByteArray());
  }

  /** Reads what {@link #encoded} gave, and keeps the array. */
  public static Entry decode(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    Label label = Label.read(in);
    Hash code = Hash.read(in);
    List<Hash> parts = Fields.readHashes(in, Limits.ENTRY_PARTS);
    in.expectEnd();
    return new Entry(label, code, parts, encoded);
  }

  /** The form on the wire and on disk. The caller must not change it. */
  public byte[] encoded() {
    return encoded;
  }

  /** The hash of {@link #encoded}. */
  public Hash name() {
    return name;
  }

  public Label label() {
    return label;
  }

  public Hash code() {
    return code;
  }

  public List<Hash> parts() {
    return parts;
  }

  /**
   * Computes a short name for the routine, code and claims alone. Instances that compile a routine
   * alike publish different entries of one variant. A collision costs a cache miss, no more.
   */
  public long variant() {
    ByteWriter out = new ByteWriter().string(label.routine());
    code.write(out);
    Fields.writeHashes(out, parts);
    return Hash.of(out.toByteArray()).prefix();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Entry entry && name.equals(entry.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return label.routine() + " (" + name + ")";
  }
}
