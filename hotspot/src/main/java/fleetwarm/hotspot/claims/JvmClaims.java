package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimDecoder;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.names.Names;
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
  static final int VM_SETTING = 11;
  static final int CPU_FEATURE = 12;

  private final Names names = new Names();

  @Override
  public Claim<World> read(ByteReader in) {
    int kind = in.u8();
    return switch (kind) {
      case CLASS_SHAPE -> new ClassShape(names.read(in), in.unsigned());
      case SAME_BYTECODE -> new SameBytecode(names.read(in), in.unsigned());
      case VISIBLE -> new Visible(names.read(in), in.string());
      case INITIALIZED -> new Initialized(names.read(in));
      case PRESENT -> new Present(names.read(in));
      case EXACT_CLASS -> new ExactClass(names.read(in), names.read(in));
      case CONSTANT_VALUE -> new ConstantValue(names.read(in), in.signed());
      case IS_NULL -> new IsNull(names.read(in));
      case ARRAY_LENGTH -> new ArrayLength(names.read(in), in.below(Integer.MAX_VALUE));
      case IDENTITY -> new Identity(names.read(in), names.read(in), in.u8() != 0);
      case VM_SETTING -> new VmSetting(in.string(), in.string(), in.u8() != 0);
      case CPU_FEATURE -> new CpuFeature(in.string());
      default -> throw new MalformedException("there is no kind of claim " + kind);
    };
  }
}
