package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimDecoder;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;

/** Reads the claims of the stock JVM. */
public final class JvmClaims implements ClaimDecoder<World> {
  static final int CLASS_SHAPE = 1;
  static final int SAME_BYTECODE = 2;
  static final int VISIBLE = 3;
  static final int INITIALIZED = 4;
  static final int PRESENT = 5;
  static final int EXACT_CLASS = 6;
  static final int CONSTANT_VALUE = 7;
  static final int IS_NULL = 8;
  static final int ARRAY_LENGTH = 9;
  static final int IDENTITY = 10;
  static final int SAME_TEXT = 11;
  static final int CPU_FEATURES = 12;
  static final int LINKED = 13;
  static final int EXPORTED = 14;
  static final int NESTMATES = 15;
  static final int DOUBLED_STACKS = 16;
  static final int NO_MAPPED_FILE = 17;

  @Override
  public Claim<World> read(ByteReader in) {
    int kind = in.u8();
    return switch (kind) {
      case CLASS_SHAPE -> new ClassShape(Name.read(in), ClaimedDigest.read(in));
      case SAME_BYTECODE -> new SameBytecode(Name.read(in), ClaimedDigest.read(in));
      case VISIBLE -> new Visible(Name.read(in), in.string(), in.u8() != 0);
      case INITIALIZED -> new Initialized(Name.read(in));
      case PRESENT -> new Present(Name.read(in));
      case EXACT_CLASS -> new ExactClass(Name.read(in), Name.read(in));
      case CONSTANT_VALUE -> new ConstantValue(Name.read(in), in.signed());
      case IS_NULL -> new IsNull(Name.read(in));
      case ARRAY_LENGTH -> new ArrayLength(Name.read(in), in.below(Integer.MAX_VALUE));
      case IDENTITY -> new Identity(Name.read(in), Name.read(in));
      case SAME_TEXT -> new SameText(Name.read(in), ClaimedDigest.read(in));
      case CPU_FEATURES -> new CpuFeatures(in.unsigned(), in.string());
      case LINKED -> new Linked(Name.read(in));
      case EXPORTED -> new Exported(Name.read(in), Name.read(in));
      case NESTMATES -> new Nestmates(Name.read(in), Name.read(in));
      case DOUBLED_STACKS -> new DoubledStacks();
      case NO_MAPPED_FILE -> new NoMappedFile();
      default -> throw new MalformedException("there is no kind of claim " + kind);
    };
  }
}
