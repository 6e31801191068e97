package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.protocol.Hash;
import java.util.Iterator;

/** A constant is a string with this text. C2 copies from strings without recording it. */
public final class SameText extends NameClaim {
  static final int PIECE_CHARS = 8 << 10;

  private final ClaimedDigest digest;

  public SameText(Name string, Hash digest) {
    this(string, new ClaimedDigest(digest));
  }

  SameText(Name string, ClaimedDigest digest) {
    super(string);
    this.digest = digest;
  }

  public static Hash digestOf(String text) {
    if (text.length() <= PIECE_CHARS) {
      return Hash.of(new ByteWriter().string(text).toByteArray());
    }
    long size = 0;
    for (Pieces pieces = new Pieces(new byte[0], text); pieces.hasNext(); ) {
      size += pieces.next().length;
    }
    return Hash.ofPieces(new Pieces(new ByteWriter().unsigned(size).toByteArray(), text));
  }

  @Override
  Verdict judge(World world, Object found) {
    return settled(found instanceof String text && digest.is(digestOf(text)));
  }

  @Override
  String objection(World world, Object found) {
    return "it has another text";
  }

  @Override
  protected void write(ByteWriter out) {
    digest.writeTo(subject.writeTo(out.u8(JvmClaims.SAME_TEXT)));
  }

  @Override
  public String describe() {
    return subject + " has the text " + digest;
  }

  /** A prefix, and then a text's bytes. The heap may have no room for a copy of the whole. */
  private static final class Pieces implements Iterator<byte[]> {
    private final byte[] prefix;
    private final String text;
    private int at = -1;

    Pieces(byte[] prefix, String text) {
      this.prefix = prefix;
      this.text = text;
    }

    @Override
    public boolean hasNext() {
      return at < text.length();
    }

    @Override
    public byte[] next() {
      if (at < 0) {
        at = 0;
        return prefix;
      }
      int from = at;
      at += Math.min(PIECE_CHARS, text.length() - from);
      if (at < text.length() && Character.isHighSurrogate(text.charAt(at - 1))) {
        at--;
      }
      byte[] framed = new ByteWriter().string(text.substring(from, at)).toByteArray();
      return new ByteReader(framed).bytes();
    }
  }
}
