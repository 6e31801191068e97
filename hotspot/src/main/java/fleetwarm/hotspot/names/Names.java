package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads names, each distinct one once. */
public final class Names {
  static final int CLASS = 1;
  static final int ARRAY = 2;
  static final int PROXY = 3;
  static final int LAMBDA = 4;
  static final int CLASS_OF = 5;
  static final int METHOD = 6;
  static final int SITE = 7;
  static final int TARGET = 8;
  static final int LITERAL = 9;
  static final int FIELD = 10;
  static final int ELEMENT = 11;
  static final int ADDRESS = 12;
  static final int STUB = 13;

  /** Names within names. Bytes that nest deeper would only overflow the stack. */
  public static final int MAX_DEPTH = 200;

  private final Map<Long, Name> known = new HashMap<>();
  private int depth;

  public Name read(ByteReader in) {
    byte[] bytes = in.bytes();
    long id = Name.idOf(bytes);
    Name name = known.get(id);
    if (name == null || !Arrays.equals(name.encoded(), bytes)) {
      name = decode(new ByteReader(bytes));
      name.setEncoded(bytes, id);
      known.put(id, name);
    }
    return name;
  }

  List<Name> readAll(ByteReader in) {
    List<Name> names = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      names.add(read(in));
    }
    return names;
  }

  static ByteWriter writeAll(ByteWriter out, List<Name> names) {
    out.unsigned(names.size());
    for (Name name : names) {
      name.writeTo(out);
    }
    return out;
  }

  private Name decode(ByteReader in) {
    try {
      if (++depth > MAX_DEPTH) {
        throw new MalformedException("names nest too deeply");
      }
      Name name = decode(in.u8(), in);
      in.expectEnd();
      return name;
    } finally {
      depth--;
    }
  }

  private Name decode(int kind, ByteReader in) {
    return switch (kind) {
      case CLASS -> new ClassName(in.string(), in.string());
      case ARRAY -> new ArrayOf(read(in));
      case PROXY -> new ProxyOf(in.string(), readAll(in));
      case LAMBDA -> new LambdaAt(read(in), index(in));
      case CLASS_OF -> new ClassOf(read(in));
      case METHOD -> new MethodName(read(in), in.string(), in.string());
      case SITE ->
          new AtSite(
              AtSite.Linkage.values()[in.below(AtSite.Linkage.values().length)],
              read(in),
              index(in));
      case TARGET -> new TargetOf(read(in));
      case LITERAL -> Literal.read(in);
      case FIELD -> new FieldOf(read(in), in.string(), in.u8() == 0 ? null : read(in));
      case ELEMENT -> new ElementOf(read(in), index(in), in.u8() != 0);
      case ADDRESS -> new VmAddress(in.string());
      case STUB -> new Stub(in.string(), readAll(in), in.bytes());
      default -> throw new MalformedException("there is no kind of name " + kind);
    };
  }

  private static int index(ByteReader in) {
    return in.below(Integer.MAX_VALUE);
  }
}
