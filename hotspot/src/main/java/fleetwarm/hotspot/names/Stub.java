package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.vm.CallTarget;
import fleetwarm.hotspot.vm.CodeCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A helper that Graal compiled for its code to call, such as the slow path of an allocation. Its
 * callers count on which registers it keeps, so it is named by its own code. To find it is to
 * install it.
 */
public final class Stub extends Name {
  private final String label;
  private final List<Name> symbols;
  private final byte[] image;

  public Stub(String label, List<Name> symbols, byte[] image) {
    this.label = label;
    this.symbols = symbols;
    this.image = image;
  }

  @Override
  protected @Nullable Object find(World world) {
    for (Name symbol : symbols) {
      if (world.resolve(symbol) == null) {
        return null;
      }
    }
    Long address = CodeCache.installStub(Image.link(new ByteReader(image), world).linked());
    return address == null ? null : new CallTarget.Address(address);
  }

  @Override
  protected void write(ByteWriter out) {
    Names.writeAll(out.u8(Names.STUB).string(label), symbols).bytes(image);
  }

  @Override
  public String toString() {
    return label;
  }
}
