package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmLoader;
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

  @Override
  protected @Nullable Object find(World world) {
    Class<?>[] types = new Class<?>[interfaces.size()];
    for (int i = 0; i < types.length; i++) {
      if (!(world.resolve(interfaces.get(i)) instanceof Class<?> type)) {
        return null;
      }
      types[i] = type;
    }
    VmLoader definer = world.vm.loader(loader);
    return definer == null ? null : definer.proxyOf(types);
  }

  @Override
  protected void write(ByteWriter out) {
    Names.writeAll(out.u8(Names.PROXY).string(loader), interfaces);
  }

  @Override
  public String toString() {
    return "the proxy of " + interfaces;
  }
}
