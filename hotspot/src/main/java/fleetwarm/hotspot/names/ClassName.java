package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.VmLoader;
import org.jspecify.annotations.Nullable;

/** A class by its name and the label of the loader that defines it; or a primitive type. */
public final class ClassName extends Name {
  /** In place of a loader's label. */
  public static final String PRIMITIVE = "";

  private final String loader;
  private final String name;

  public ClassName(String loader, String name) {
    this.loader = loader;
    this.name = name;
  }

  @Override
  protected @Nullable Object find(World world) {
    if (loader.equals(PRIMITIVE)) {
      return primitive(name);
    }
    VmLoader definer = world.loader(loader);
    if (definer == null || name.startsWith("[")) {
      return null;
    }
    String internalName = name.replace('.', '/');
    Class<?> type = definer.asked(internalName);
    if (type == null && !loader.equals(VmLoader.BOOT)) {
      world.noteLacking(definer, internalName);
    }
    if (type == null && world.preparesTheJdk && loader.equals(VmLoader.BOOT) && !Jdk.isWatched()) {
      type = Jdk.load(name);
    }
    return type != null && definer.refersTo(type.getClassLoader()) ? type : null;
  }

  private static @Nullable Class<?> primitive(String name) {
    for (Class<?> type :
        new Class<?>[] {
          boolean.class,
          byte.class,
          char.class,
          short.class,
          int.class,
          long.class,
          float.class,
          double.class,
          void.class
        }) {
      if (type.getName().equals(name)) {
        return type;
      }
    }
    return null;
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.CLASS).string(loader).string(name);
  }

  @Override
  public String toString() {
    return name;
  }
}
