package fleetwarm.hotspot.graal;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.claims.ClassShape;
import fleetwarm.hotspot.claims.ExactClass;
import fleetwarm.hotspot.claims.Identity;
import fleetwarm.hotspot.claims.Visible;
import fleetwarm.hotspot.names.ArrayOf;
import fleetwarm.hotspot.names.AtSite;
import fleetwarm.hotspot.names.ClassOf;
import fleetwarm.hotspot.names.LambdaAt;
import fleetwarm.hotspot.names.MethodName;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.CallTarget;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import org.jspecify.annotations.Nullable;

/** Names what one compile meets, and claims that each name means the same in the instance. */
final class Naming {
  /** Paths through method handles can double in length at each step. */
  private static final int MAX_NAME_BYTES = 3000;

  /** How much of an object's contents code may hold. */
  enum Openness {
    /** Only its booleans, and the classes of what it refers to. */
    PRIVATE,
    /** Anything, under a claim. */
    PUBLIC,
    /** Anything, as its name says it all. */
    LITERAL
  }

  record Known(Name name, Openness openness) {}

  private final Vm vm;
  private final Origins origins;
  private final Recording recording;
  private final @Nullable Naming shared;
  private final Map<Object, Known> objects = Collections.synchronizedMap(new IdentityHashMap<>());
  private final Map<Class<?>, Name> hidden = new ConcurrentHashMap<>();
  private final Map<Long, Set<Name>> hiddenByShape = new ConcurrentHashMap<>();
  private final Map<Long, Name> adapters = new ConcurrentHashMap<>();

  /** {@code shared} has named what is in the snippets, which serve all compiles. */
  Naming(Vm vm, Origins origins, Recording recording, @Nullable Naming shared) {
    this.vm = vm;
    this.origins = origins;
    this.recording = recording;
    this.shared = shared;
  }

  boolean canName(Class<?> type) {
    return type.isArray() ? canName(type.componentType()) : lookUp(type) != null;
  }

  /** Tells whether a class is likely to be the same elsewhere, bytecode and all. */
  boolean canBetOn(Class<?> type) {
    return canName(type) && !origins.isGenerated(type);
  }

  private @Nullable Name lookUp(Class<?> type) {
    Name name = origins.nameOf(type);
    return name != null ? name : hidden.get(type);
  }

  Name type(Class<?> type) {
    if (type.isArray()) {
      return new ArrayOf(type(type.componentType()));
    }
    Name name = lookUp(type);
    if (name == null) {
      throw new Unnameable(type.isHidden() ? "hidden class" : "class", type.getName());
    }
    if (!type.isPrimitive()) {
      recording.claim(new ClassShape(name, vm.classOf(type).shape()));
    }
    // The guest never sees the classes behind method handles, and many of those are alike.
    if (type.isHidden() && !type.getPackageName().equals("java.lang.invoke")) {
      tellApart(name, vm.classOf(type).shape());
    }
    return name;
  }

  /** Graal takes two classes for different, but paths to like hidden classes can meet elsewhere. */
  private void tellApart(Name hiddenClass, long shape) {
    Set<Name> alike = hiddenByShape.computeIfAbsent(shape, key -> new CopyOnWriteArraySet<>());
    alike.add(hiddenClass);
    for (Name other : alike) {
      if (!other.equals(hiddenClass)
          && !(other instanceof LambdaAt && hiddenClass instanceof LambdaAt)) {
        recording.claim(new Identity(hiddenClass, other, false));
      }
    }
  }

  Name method(ResolvedJavaMethod method) {
    CallTarget target = vm.callTargetOf(method);
    if (target instanceof VmMethod declared) {
      return new MethodName(
          type(declared.holder().mirror()), declared.name(), declared.descriptor());
    }
    Name adapter = target == null ? null : adapters.get(target.address());
    if (adapter == null) {
      throw new Unnameable("method", method.format("%H.%n"));
    }
    return adapter;
  }

  /** Claims that a path leads to a method. Returns false, with no claim, if that can't be said. */
  boolean reach(Name path, ResolvedJavaMethod method) {
    CallTarget target = vm.callTargetOf(method);
    if (target instanceof CallTarget.Address adapter) {
      // Only at a call site does the adapter follow from bytecode that is claimed.
      if (path instanceof AtSite) {
        adapters.put(adapter.address(), path);
      }
      return path instanceof AtSite;
    }
    if (!(target instanceof VmMethod declared)
        || isTooLong(path)
        || !adopt(declared.holder().mirror(), new ClassOf(path))) {
      return false;
    }
    recording.claim(new Identity(path, method(method), true));
    return true;
  }

  /** The same for an object, whose class is claimed too. From now on it is {@link #known}. */
  boolean reach(Name path, Object object, Openness openness) {
    if (isTooLong(path)
        || !(object instanceof Class<?> type
            ? adopt(type, path)
            : adopt(object.getClass(), new ClassOf(path)))) {
      return false;
    }
    Known before = known(object);
    Name name = before == null ? path : before.name;
    if (before == null) {
      objects.put(object, new Known(name, openness));
    } else if (before.openness == Openness.PRIVATE && openness != Openness.PRIVATE) {
      // It keeps its name: the claim that ties it to this path may go with the method being read.
      objects.put(object, new Known(name, Openness.PUBLIC));
    }
    if (!name.equals(path)) {
      recording.claim(new Identity(path, name, true));
    }
    if (openness != Openness.LITERAL && !(object instanceof Class)) {
      recording.claim(new ExactClass(path, type(object.getClass())));
    }
    return true;
  }

  /** Null for an object that the compile has come by in no way that an instance could follow. */
  @Nullable Known known(Object object) {
    if (object instanceof Class<?> type) {
      return canName(type) ? new Known(type(type), Openness.PRIVATE) : null;
    }
    Known known = objects.get(object);
    return known != null || shared == null ? known : shared.known(object);
  }

  Name object(Object object) {
    Known known = known(object);
    if (known == null) {
      throw new Unnameable(
          "object", object instanceof Class<?> type ? type : object.getClass().getName());
    }
    return known.name;
  }

  /** Claims what a class means by another's name. */
  void mention(Class<?> user, Class<?> mentioned) {
    Class<?> type = mentioned;
    while (type.isArray()) {
      type = type.componentType();
    }
    if (type.isPrimitive()) {
      return;
    }
    Name name = type(type);
    VmLoader loader = vm.loaderOf(user);
    // No other loader may define a class in java.*. A loader that has never been asked for a name
    // is held to the JVM's loader constraints when the two classes link.
    if (loader != vm.loaderOf(type)
        && !type.getName().startsWith("java.")
        && (loader.hasResolved(type) || VmLoader.isQuiet(user.getClassLoader()))) {
      recording.claim(new Visible(name, loader.label()));
    }
  }

  /** Lets a hidden class go by the path that led to it, unless it has a name. */
  private boolean adopt(Class<?> type, Name path) {
    if (!canName(type)
        && type.isHidden()
        && !Origins.isOurs(type)
        && vm.loaderOf(type).isNameable()) {
      hidden.put(type, path);
    }
    return canBetOn(type);
  }

  private static boolean isTooLong(Name path) {
    return path.writeTo(new ByteWriter()).size() > MAX_NAME_BYTES;
  }
}
