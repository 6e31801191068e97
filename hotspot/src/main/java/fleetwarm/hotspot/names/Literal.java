package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmStrings;
import org.jspecify.annotations.Nullable;

/** A string that stands in a class file. It is there once the service or a compiler interns it. */
public final class Literal extends Name {
  private final String text;

  public Literal(String text) {
    this.text = text;
  }

  static Literal decode(ByteReader in) {
    char[] chars = new char[in.count()];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = (char) in.below(Character.MAX_VALUE + 1);
    }
    return new Literal(new String(chars));
  }

  @Override
  protected @Nullable Object find(World world) {
    return VmStrings.interned(text);
  }

  /** Char by char, since a literal may hold half of a surrogate pair. */
  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.LITERAL).unsigned(text.length());
    for (int i = 0; i < text.length(); i++) {
      out.unsigned(text.charAt(i));
    }
  }

  @Override
  public String toString() {
    return '"' + text + '"';
  }
}
