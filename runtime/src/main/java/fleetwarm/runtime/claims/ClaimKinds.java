package fleetwarm.runtime.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimDecoder;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.runtime.model.Modules;

/** Reads a claim of any kind. */
public final class ClaimKinds implements ClaimDecoder<Modules> {
  @Override
  public Claim<Modules> read(ByteReader in) {
    int kind = in.u8();
    return switch (kind) {
      case Initialized.KIND -> new Initialized(in.string());
      case SoleTarget.KIND -> new SoleTarget(in.string(), in.string(), in.string(), in.string());
      case ConstantValue.KIND ->
          new ConstantValue(in.string(), in.string(), (char) in.u8(), in.signed());
      case Unwritten.KIND -> new Unwritten(in.string(), in.string(), (char) in.u8(), in.signed());
      case ExactClass.KIND -> new ExactClass(in.string(), in.string(), in.string());
      case SameObject.KIND ->
          new SameObject(in.string(), in.string(), in.string(), in.string(), in.u8() != 0);
      case PluginDigest.KIND -> new PluginDigest(in.string(), in.bytes());
      default -> throw new MalformedException("unknown kind of claim " + kind);
    };
  }
}
