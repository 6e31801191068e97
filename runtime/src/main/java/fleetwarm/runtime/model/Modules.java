package fleetwarm.runtime.model;

import fleetwarm.claims.Fact;
import fleetwarm.runtime.ClassSource;
import fleetwarm.runtime.model.GuestModule.Origin;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/**
 * All modules of a guest process, loaded on first use. This is the world that claims are about.
 *
 * <p>A guest cannot tell when a module of the build or the library is loaded, so the optimizer, the
 * linker and the claims may {@link #peek} at any. A plugin's file can change at any time, so only
 * the guest's own use loads one.
 */
public final class Modules {
  private static final String SITE_MARK = "$$Lambda$";
  public static final int MAX_DIMENSIONS = 255;

  public final Library library;
  public final Provenance provenance;
  public final InternedStrings strings = new InternedStrings();

  /** Scratch space for reading texts, under this object's lock. */
  final char[] textBuffer = new char[Character.MAX_VALUE];

  /** Numbers each {@link Census}. */
  int censuses;

  final ClassSource source;

  private final Map<String, GuestModule> loaded = new ConcurrentHashMap<>();
  private final Set<String> loading = new HashSet<>();
  private final Map<String, @Nullable Routine> bridged = new HashMap<>();
  private final Map<Class<?>, GuestModule> hostTypes = new ConcurrentHashMap<>();
  private final Map<String, Fact> initializationFacts = new HashMap<>();
  private final Fact pluginsFact = new Fact();
  private final Set<@Nullable String> unresolved = new HashSet<>();
  private @Nullable Verifier verifier;
  private @Nullable GuestModule stringType;
  private boolean peeking;
  private int dispatchHashes;

  public Modules(ClassSource source, Library library, Provenance provenance) {
    this.source = source;
    this.library = library;
    this.provenance = provenance;
  }

  /** Names the module that the library writes for an {@code invokedynamic} site. */
  public static String siteModuleName(GuestModule module, int index) {
    return module.name + SITE_MARK + index;
  }

  /**
   * Returns a module only if it is loaded already, or is the library's: loading can complete the
   * initialization of those, and no event tells of it.
   */
  public @Nullable GuestModule find(String name) {
    GuestModule module = loaded.get(name);
    return module == null && name.startsWith("java/") ? peek(name) : module;
  }

  Iterable<GuestModule> all() {
    return loaded.values();
  }

  /** Loads a module for the guest's own use, or returns null if there is none of that name. */
  public @Nullable GuestModule load(String name) {
    GuestModule module = loaded.get(name);
    return module != null ? module : define(name);
  }

  public GuestModule require(String name) {
    GuestModule module = load(name);
    if (module != null) {
      return module;
    }
    String element = elementName(name);
    throw element.startsWith("java/") || library.stockHas(element)
        ? LinkException.unsupported("the class " + element.replace('/', '.'))
        : LinkException.missingClass(element);
  }

  private static String elementName(String name) {
    return name.startsWith("[") && name.endsWith(";")
        ? name.substring(name.indexOf('L') + 1, name.length() - 1)
        : name;
  }

  /** Does what {@link #load} does, or returns null where the guest's own use of it would fail. */
  synchronized @Nullable GuestModule loadIfSound(String name) {
    try {
      return require(name);
    } catch (LinkException e) {
      if (!noteFailure(name, e)) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Notes that a reference to a class could not be resolved, and tells whether that is final. It is
   * not if this was only a peek.
   */
  synchronized boolean noteFailure(String name, LinkException failure) {
    if (!peeking && !loaded.containsKey(elementName(name))) {
      unresolved.add(elementName(name));
      unresolved.add(failure.missingClass);
      unresolved.addAll(failure.failedPlugins);
    }
    return !peeking;
  }

  /**
   * Tells whether some reference found no sound class of this name. That reference fails for good,
   * even if a plugin has appeared since.
   */
  public synchronized boolean wasUnresolved(String name) {
    return unresolved.contains(name);
  }

  /** Verifies a module and its supertypes as the stock JVM does. Guest thread only. */
  public void verify(GuestModule module) {
    if (verifier == null) {
      verifier = new Verifier(this);
    }
    verifier.verify(module);
  }

  /** Loads a module, or returns null where that would fail or load a plugin. */
  public @Nullable GuestModule peek(String name) {
    GuestModule module = loaded.get(name);
    if (module != null) {
      return module;
    }
    synchronized (this) {
      peeking = true;
      try {
        return define(name);
      } catch (LinkException e) {
        return null;
      } finally {
        peeking = false;
      }
    }
  }

  synchronized @Nullable Object peek(ConstantPool pool, int index) {
    peeking = true;
    try {
      return pool.resolve(index);
    } catch (RuntimeException e) {
      return null; // The interpreter reports it, if the guest ever gets there.
    } finally {
      peeking = false;
    }
  }

  /** Returns a module only if it is the same in every instance of the build, at any time. */
  @Nullable GuestModule settled(String name) {
    try {
      GuestModule module = peek(name);
      return module != null && module.plugins().isEmpty() ? module : null;
    } catch (UncheckedIOException damaged) {
      return null; // The guest hears of it, if it ever needs the class.
    }
  }

  /** Loads a class for the verifier. What only this runtime lacks stops no guest at that point. */
  synchronized byte[] classFile(String name) {
    byte[] unloadable = isUnsupported(name) ? source.buildClass(name) : null;
    return unloadable != null ? unloadable : require(name).pool().bytes;
  }

  /** Tells whether a class would stop the guest that loads it, whatever plugins there are. */
  private boolean isUnsupported(String name) {
    boolean wasPeeking = peeking;
    peeking = true;
    try {
      require(name);
      return false;
    } catch (LinkException e) {
      return e.error == null;
    } finally {
      peeking = wasPeeking;
    }
  }

  private synchronized @Nullable GuestModule define(String name) {
    GuestModule module = loaded.get(name);
    if (module != null) {
      return module;
    }
    if (!loading.add(name)) {
      throw new LinkException(
          "ClassCircularityError", "the class " + name.replace('/', '.') + " is its own supertype");
    }
    try {
      module = name.startsWith("[") ? defineArray(name) : defineClass(name);
    } finally {
      loading.remove(name);
    }
    if (module != null) {
      if (module.isLibrary()) {
        library.prepare(module);
      }
      if (module.isArray() || (module.isLibrary() && !module.mayRunInitializer())) {
        module.state = GuestModule.State.INITIALIZED;
      }
      loaded.put(name, module);
      if (!module.plugins().isEmpty() && !peeking) {
        pluginsFact.changed();
      }
    }
    return module;
  }

  private @Nullable GuestModule defineClass(String name) {
    if (name.startsWith("java/")) {
      byte[] bytes = library.classFile(name);
      return bytes != null
          ? ModuleReader.read(this, name, Origin.LIBRARY, bytes)
          : defineSite(name);
    }
    byte[] bytes = source.buildClass(name);
    if (bytes != null) {
      return ModuleReader.read(this, name, Origin.BUILD, bytes);
    }
    if (name.contains(SITE_MARK)) {
      return defineSite(name);
    }
    bytes = peeking ? null : source.pluginClass(name);
    if (bytes == null) {
      return null;
    }
    try {
      GuestModule plugin = ModuleReader.read(this, name, Origin.PLUGIN, bytes);
      plugin.dependOn(List.of(new GuestModule.Plugin(name, sha256(bytes))));
      return plugin;
    } catch (LinkException e) {
      e.failedPlugins.add(name);
      throw e;
    }
  }

  private @Nullable GuestModule defineSite(String name) {
    int mark = name.lastIndexOf(SITE_MARK);
    GuestModule host = mark < 0 ? null : load(name.substring(0, mark));
    if (host == null) {
      return null;
    }
    int index;
    try {
      index = Integer.parseInt(name, mark + SITE_MARK.length(), name.length(), 10);
    } catch (NumberFormatException e) {
      return null;
    }
    if (host.isArray() || !host.pool().isSite(index)) {
      return null;
    }
    host.pool().repeatFailure(index);
    List<GuestModule> named;
    try {
      named = library.resolveSite(host, index);
    } catch (LinkException e) {
      throw host.pool().keepFailure(index, name, e);
    }
    GuestModule site =
        ModuleReader.read(this, name, Origin.BUILD, library.siteClassFile(host, index));
    site.siteHost = host;
    GuestModule target = library.siteTarget(host, index);
    site.siteTarget = target == host ? null : target;
    site.dependOn(host.plugins());
    for (GuestModule module : named) {
      site.dependOn(module.plugins());
    }
    return site;
  }

  private @Nullable GuestModule defineArray(String name) {
    if (name.lastIndexOf('[') >= MAX_DIMENSIONS) {
      return null;
    }
    GuestModule element = null;
    if (name.length() != 2 || "ZBCSIJFD".indexOf(name.charAt(1)) < 0) {
      if (name.startsWith("[[")) {
        element = load(name.substring(1));
      } else if (name.startsWith("[L") && name.endsWith(";") && !name.startsWith("[L[")) {
        element = load(name.substring(2, name.length() - 1));
      }
      if (element == null) {
        return null;
      }
    }
    GuestModule[] interfaces = {require("java/lang/Cloneable"), require("java/io/Serializable")};
    GuestModule array =
        new GuestModule(
            this, name, Origin.BUILD, Opcodes.ACC_PUBLIC, require("java/lang/Object"), interfaces);
    if (element != null) {
      array.element = element;
      array.dependOn(element.plugins());
    }
    return array;
  }

  /** Makes what {@code int.class} and its like stand for. No name loads it. */
  public GuestModule primitiveType(String name) {
    int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_ABSTRACT;
    return new GuestModule(this, name, Origin.LIBRARY, access, null, new GuestModule[0]);
  }

  /** Returns the type of an array of {@code element}. */
  public GuestModule arrayOf(GuestModule element) {
    GuestModule array = element.arrayType;
    if (array == null) {
      array = require(element.arrayName());
      element.arrayType = array;
    }
    return array;
  }

  /** Returns the class of any guest value. */
  public GuestModule typeOf(Object value) {
    if (value instanceof GuestObject object) {
      return object.module;
    }
    if (value instanceof GuestArray array) {
      return array.module;
    }
    GuestModule string = stringType;
    return value instanceof String && string != null ? string : hostTypeOf(value);
  }

  private GuestModule hostTypeOf(Object value) {
    GuestModule type = hostTypes.get(value.getClass());
    if (type == null) {
      String name = value instanceof GuestModule ? "java.lang.Class" : value.getClass().getName();
      type = require(name.replace('.', '/'));
      hostTypes.put(value.getClass(), type);
      if (value instanceof String) {
        stringType = type;
      }
    }
    return type;
  }

  /**
   * Marks the start of a module's initialization. From here on it may have instances, so this is
   * when the hierarchy changes.
   */
  public void beginInitialization(GuestModule module) {
    module.state = GuestModule.State.INITIALIZING;
    if (!module.is(Opcodes.ACC_ABSTRACT | Opcodes.ACC_INTERFACE)) {
      for (GuestModule ancestor : module.ancestors) {
        if (!ancestor.isLibrary()) {
          ancestor.addLiveSubtype(module);
        }
      }
    }
    for (Field field : module.fields) {
      if (field.isStatic() && field.index != 0) {
        Object first = module.pool().get(field.index);
        if (first instanceof Literal literal) {
          field.set(0, literal.value());
        } else {
          field.set(((ConstantPool.Primitive) first).bits(), null);
        }
      }
    }
  }

  public void endInitialization(GuestModule module, boolean succeeded) {
    module.state = succeeded ? GuestModule.State.INITIALIZED : GuestModule.State.FAILED;
    Fact fact = initializationFacts.remove(module.name);
    if (fact != null) {
      fact.changed();
    }
  }

  /** Changes when the named module's initialization ends, either way. Guest thread only. */
  public Fact initializationFact(String name) {
    Fact fact = initializationFacts.get(name);
    if (fact == null) {
      fact = new Fact();
      initializationFacts.put(name, fact);
    }
    return fact;
  }

  /** Changes whenever the guest loads a plugin, or a module that needs one. */
  public Fact pluginsFact() {
    return pluginsFact;
  }

  synchronized @Nullable Routine bridge(GuestModule module, String name, String descriptor) {
    String key = module.name + "." + name + descriptor;
    if (!bridged.containsKey(key)) {
      bridged.put(key, name.equals("<clinit>") ? null : library.bridge(module, name, descriptor));
    }
    return bridged.get(key);
  }

  synchronized int nextDispatchHash() {
    dispatchHashes += 0x9E3779B9;
    return dispatchHashes >>> 16;
  }

  private static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
