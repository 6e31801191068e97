package fleetwarm.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/**
 * One DNS question for a name's addresses, and the reading of its reply. A false reply can only
 * keep the cache away, since all that a node says is authenticated.
 */
final class NameQuery {
  static final int IPV4 = 1;
  static final int IPV6 = 28;

  private static final int WANTS_RECURSION = 0x0100;
  private static final int INTERNET = 1;
  private static final int CODE_MASK = 0xF;
  private static final int NO_SUCH_NAME = 3;
  private static final int POINTER = 0xC0;

  final byte[] bytes;

  private final int id = Chance.RANDOM.nextInt(1 << 16);
  private final int type;

  NameQuery(String name, int type) {
    this.type = type;
    ByteWriter out = new ByteWriter();
    // After the flags come the counts of questions and of three kinds of record.
    writeShorts(out, id, WANTS_RECURSION, 1, 0, 0, 0);
    for (StringTokenizer labels = new StringTokenizer(name, "."); labels.hasMoreTokens(); ) {
      String label = labels.nextToken();
      out.u8(label.length()).raw(label.getBytes(ISO_8859_1));
    }
    writeShorts(out.u8(0), type, INTERNET);
    bytes = out.toByteArray();
  }

  /**
   * Returns the addresses, those of an alias's target too, or null if there is no such name.
   *
   * @throws MalformedException if the server could not tell, or the reply is none to this
   */
  @Nullable List<String> read(byte[] reply) {
    ByteReader in = new ByteReader(reply);
    boolean ours = readShort(in) == id;
    int code = readShort(in) & CODE_MASK;
    if (!ours || (code != 0 && code != NO_SUCH_NAME)) {
      throw new MalformedException("the name server gave no answer");
    } else if (code == NO_SUCH_NAME) {
      return null;
    }
    in.skip(2);
    int records = readShort(in);
    in.skip(bytes.length - 8); // The other counts, and the question again.
    List<String> addresses = new ArrayList<>();
    for (; records > 0; records--) {
      skipName(in);
      int kind = readShort(in);
      in.skip(6); // The class and the time to live.
      byte[] data = in.raw(readShort(in));
      if (kind == type) {
        addresses.add(literal(data));
      }
    }
    return addresses;
  }

  private String literal(byte[] address) {
    if (address.length != (type == IPV4 ? 4 : 16)) {
      throw new MalformedException("the name server gave no address");
    }
    StringBuilder text = new StringBuilder();
    for (ByteReader in = new ByteReader(address); in.remaining() > 0; ) {
      text.append(type == IPV4 ? "." + in.u8() : ":" + Integer.toHexString(readShort(in)));
    }
    return text.substring(1);
  }

  private static void skipName(ByteReader in) {
    for (int length = in.u8(); length != 0; length = in.u8()) {
      if (length >= POINTER) {
        in.skip(1);
        return;
      }
      in.skip(length);
    }
  }

  private static int readShort(ByteReader in) {
    return in.u8() << 8 | in.u8();
  }

  private static void writeShorts(ByteWriter out, int... values) {
    for (int value : values) {
      out.u8(value >> 8).u8(value & 0xFF);
    }
  }
}
