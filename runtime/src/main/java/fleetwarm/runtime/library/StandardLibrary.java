package fleetwarm.runtime.library;

import fleetwarm.runtime.Host;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Library;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The library of one guest. It finds the class files, and the host code for each native. */
public final class StandardLibrary implements Library {
  /** The host's methods answer these as literals, which must be the guest's literals too. */
  private static final String[] HOST_LITERALS = {
    "", "null", "true", "false", "NaN", "Infinity", "-Infinity"
  };

  private final Host host;
  private final IdentityHashes hashes = new IdentityHashes();
  private @Nullable Machine machine;
  private @Nullable GuestObject loader;

  public StandardLibrary(Host host) {
    this.host = host;
  }

  /** Call this before the machine runs anything. */
  public void attach(Machine attached) {
    machine = attached;
    for (String literal : HOST_LITERALS) {
      attached.modules.strings.literal(literal);
    }
  }

  @Override
  public byte @Nullable [] classFile(String name) {
    String bytes = ClassFiles.find(name);
    return bytes == null ? null : bytes.getBytes(StandardCharsets.ISO_8859_1);
  }

  @Override
  public boolean stockHas(String name) {
    return StockLibrary.hasClass(name);
  }

  @Override
  public boolean stockHas(GuestModule module, String name, String descriptor) {
    return StockLibrary.hasMember(module.toString(), name, descriptor);
  }

  @Override
  public boolean isHostValued(String name) {
    return name.equals("java/lang/String")
        || name.equals("java/lang/StringBuilder")
        || Primitive.ofBox(name) != null;
  }

  @Override
  public void prepare(GuestModule module) {
    if (module.name.equals("java/lang/System")) {
      GuestModule stream = module.modules.require("java/io/PrintStream");
      GuestObject err = new GuestObject(stream);
      err.prims[field(stream, "error").index] = 1;
      field(module, "out").set(0, new GuestObject(stream));
      field(module, "err").set(0, err);
    } else if (module.name.equals("java/lang/Boolean")) {
      field(module, "TRUE").set(0, true);
      field(module, "FALSE").set(0, false);
    }
    Field type = module.declaredField("TYPE");
    if (type != null) {
      Primitive primitive = Primitive.ofBox(module.name);
      type.set(
          0, module.modules.primitiveType(primitive == null ? "void" : primitive.type.getName()));
    }
  }

  static Field field(GuestModule module, String name) {
    return Objects.requireNonNull(module.declaredField(name));
  }

  @Override
  public Native bind(Routine routine) {
    return switch (routine.module.name) {
      case "java/lang/Object", "java/lang/System", "java/io/PrintStream" ->
          new SystemNative(key(routine), machine(), host, hashes);
      case "java/lang/Class" -> new ClassNative(key(routine), machine(), loader());
      case "java/util/Arrays" -> new ArrayNative(key(routine), machine());
      case "java/lang/Math" ->
          InexactMath.has(routine.name) ? new InexactMath(routine.name) : bindValue(routine);
      default -> bindValue(routine);
    };
  }

  /** Binds a member of {@code String}, {@code StringBuilder}, {@code Math} or a box. */
  private Native bindValue(Routine routine) {
    String kinds = routine.parameterKinds();
    if (routine.resultKind != Kinds.REFERENCE
        && routine.resultKind != Kinds.VOID
        && kinds.length() <= 2) {
      if (!routine.isStatic()) {
        return new ValueQuery(signature(routine).intern());
      } else if (kinds.indexOf(Kinds.REFERENCE) < 0) {
        return new NumberFunction(key(routine), routine);
      }
    }
    return routine.module.name.startsWith("java/lang/String")
        ? new TextNative(key(routine), machine())
        : new BoxNative(key(routine));
  }

  @Override
  public String linkedName(GuestModule owner, String name, GuestModule caller) {
    return name.equals("newInstance") && owner.name.equals(Instantiation.OWNER)
        ? Instantiation.PREFIX + caller.name
        : name;
  }

  @Override
  public @Nullable Routine bridge(GuestModule module, String name, String descriptor) {
    if (module.name.equals(Instantiation.OWNER) && name.startsWith(Instantiation.PREFIX)) {
      return Instantiation.bridge(module, name, machine());
    }
    return HostBridge.offers(module, name) ? HostBridge.find(module, name, descriptor) : null;
  }

  @Override
  public Routine linkSite(GuestModule module, int index) {
    Site site = new Site(module, index);
    if (site.isConcatenation()) {
      return Concatenation.link(site, machine());
    }
    GuestModule written = module.modules.require(site.className());
    return Objects.requireNonNull(written.declaredRoutine(Site.ENTRY, site.descriptor));
  }

  @Override
  public List<GuestModule> resolveSite(GuestModule module, int index) {
    return new Site(module, index).resolve();
  }

  @Override
  public GuestModule siteTarget(GuestModule module, int index) {
    return new Site(module, index).target();
  }

  @Override
  public byte[] siteClassFile(GuestModule module, int index) {
    Site site = new Site(module, index);
    return switch (site.bootstrap) {
      case "java/lang/invoke/LambdaMetafactory.metafactory",
          "java/lang/invoke/LambdaMetafactory.altMetafactory" ->
          LambdaWriter.write(site);
      case "java/lang/runtime/ObjectMethods.bootstrap" -> RecordWriter.write(site);
      default ->
          throw new LinkException(
              "the bootstrap method " + site.bootstrap.replace('/', '.') + " is not supported");
    };
  }

  private Machine machine() {
    return Objects.requireNonNull(machine);
  }

  private GuestObject loader() {
    Modules modules = machine().modules;
    synchronized (modules) {
      if (loader == null) {
        loader = new GuestObject(modules.require("java/lang/ClassLoader"));
      }
      return loader;
    }
  }

  /**
   * Names a native for the switches, such as {@code String.indexOf(LI)}. It is interned, so a call
   * costs a search for its hash and one comparison of pointers.
   */
  private static String key(Routine routine) {
    String owner = routine.module.name;
    return (owner.substring(owner.lastIndexOf('/') + 1) + "." + signature(routine)).intern();
  }

  /** Returns the name and parameter types, with a bare L for any class. */
  private static String signature(Routine routine) {
    String descriptor = routine.descriptor;
    StringBuilder text = new StringBuilder(routine.name);
    for (int at = 0; descriptor.charAt(at) != ')'; at++) {
      text.append(descriptor.charAt(at));
      if (descriptor.charAt(at) == 'L') {
        at = descriptor.indexOf(';', at);
      }
    }
    return text.append(')').toString();
  }

  static LinkException unimplemented(String key) {
    return LinkException.unsupported("the method " + key);
  }
}
