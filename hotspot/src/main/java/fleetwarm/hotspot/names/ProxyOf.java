package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmLoader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A dynamic proxy's class, whose own name has a serial number in it. */
public final class ProxyOf extends Name {
  private final String loader;
  private final List<Name> interfaces;

  public ProxyOf(String loader, List<Name> interfaces) {
    this.loader = loader;
    this.interfaces = interfaces;
  }

  static ProxyOf decode(ByteReader in) {
    String loader = in.string();
    List<Name> interfaces = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      interfaces.add(read(in));
    }
    return new ProxyOf(loader, interfaces);
  }

  @Override
  protected @Nullable Object find(World world) {
    Class<?>[] types = new Class<?>[interfaces.size()];
    for (int i = 0; i < types.length; i++) {
      if (!(world.resolve(interfaces.get(i)) instanceof Class<?> type)) {
        return null;
      }
      types[i] = type;
    }
    VmLoader definer = world.loader(loader);
    return definer == null ? null : definer.proxyOf(types);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.PROXY).string(loader).unsigned(interfaces.size());
    for (Name implemented : interfaces) {
      implemented.writeTo(out);
    }
  }

  @Override
  public String toString() {
    return "the proxy of " + interfaces;
  }
}
