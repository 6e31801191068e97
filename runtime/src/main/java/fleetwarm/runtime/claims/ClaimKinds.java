package fleetwarm.runtime.claims;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimDecoder;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.runtime.model.Modules;

/** Reads a claim of any kind. One thread at a time. */
public final class ClaimKinds implements ClaimDecoder<Modules> {
  // Claims come in runs about one module, which then share its name.
  private byte[] lastBytes = {};
  private String lastModule = "";

  @Override
  public Claim<Modules> read(ByteReader in) {
    Claim<Modules> claim = read(in.u8(), in);
    in.expectEnd();
    return claim;
  }

  private Claim<Modules> read(int kind, ByteReader in) {
    return switch (kind) {
      case Initialized.KIND -> new Initialized(module(in));
      case SoleTarget.KIND -> new SoleTarget(module(in), in.string(), in.string(), in.string());
      case ConstantValue.KIND -> new ConstantValue(name(in), (char) in.u8(), in.signed());
      case Unwritten.KIND -> new Unwritten(name(in), (char) in.u8(), in.signed());
      case ExactClass.KIND -> new ExactClass(name(in), in.string());
      case SameObject.KIND -> new SameObject(name(in), name(in), in.u8() != 0);
      case PluginDigest.KIND -> new PluginDigest(module(in), in.bytes());
      default -> throw new MalformedException("unknown kind of claim " + kind);
    };
  }

  private StaticName name(ByteReader in) {
    return new StaticName(module(in), in.below(1 << 16), in.bytes());
  }

  private String module(ByteReader in) {
    byte[] bytes = in.bytesLike(lastBytes);
    if (bytes != lastBytes) {
      lastBytes = bytes;
      lastModule = new String(bytes, UTF_8);
    }
    return lastModule;
  }
}
