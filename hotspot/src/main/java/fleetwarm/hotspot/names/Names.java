package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;

/** The kinds of name, and how each is read. */
final class Names {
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
  static final int IN_LIBRARY = 12;
  static final int STUB = 13;
  static final int ENTRY_POINT = 14;
  static final int VM_VALUE = 15;
  static final int ADAPTER = 16;
  static final int COPY_ENTRY = 17;
  static final int FORM = 18;

  private Names() {}

  static Name decode(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    Name name = decode(in.u8(), in);
    in.expectEnd();
    return name;
  }

  private static Name decode(int kind, ByteReader in) {
    return switch (kind) {
      case CLASS -> new ClassName(in.string(), in.string());
      case ARRAY -> new ArrayOf(Name.read(in));
      case PROXY -> ProxyOf.decode(in);
      case LAMBDA -> new LambdaAt(Name.read(in), index(in));
      case CLASS_OF -> new ClassOf(Name.read(in));
      case METHOD -> new MethodName(Name.read(in), in.string(), in.string());
      case SITE -> new AtSite(choice(AtSite.Linkage.values(), in), Name.read(in), index(in));
      case TARGET -> new TargetOf(Name.read(in), in.unsigned());
      case LITERAL -> Literal.decode(in);
      case FIELD -> new FieldOf(Name.read(in), in.string(), in.u8() == 0 ? null : Name.read(in));
      case ELEMENT -> new ElementOf(Name.read(in), index(in));
      case IN_LIBRARY -> new InLibrary(index(in));
      case STUB -> new Stub(in.string(), index(in), index(in));
      case ENTRY_POINT -> new EntryPoint(in.string(), index(in), in.u8() != 0);
      case VM_VALUE -> new VmValue(choice(VmValue.Kind.values(), in));
      case ADAPTER -> new Adapter(index(in), in.string());
      case COPY_ENTRY -> new CopyEntry();
      case FORM -> FormOf.decode(in);
      default -> throw new MalformedException("there is no kind of name " + kind);
    };
  }

  private static <T> T choice(T[] values, ByteReader in) {
    return values[in.below(values.length)];
  }

  private static int index(ByteReader in) {
    return in.below(Integer.MAX_VALUE);
  }
}
