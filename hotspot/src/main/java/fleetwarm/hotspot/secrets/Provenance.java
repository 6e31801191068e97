package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import jdk.internal.loader.BuiltinClassLoader;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the names and literals of a class come from the build. Those of a class that is
 * generated or woven at run time can be secrets.
 */
public final class Provenance {
  private enum Origin {
    /** Loaded as its file has it. */
    FILE,
    /** Made by the JDK of nothing but types that may travel. */
    JDK,
    /** Generated or woven, with names from the build. Each method is judged by itself. */
    DERIVED,
    FOREIGN
  }

  final ClassFiles files;
  private final Patterns declaredPublic;
  private final Originals originals;
  private final Shelf loaded = new Shelf();
  private final Shelf beforeWeaving = new Shelf();
  private final Map<Class<?>, Origin> origins = new WeakHashMap<>();
  private final Map<Class<?>, Map<String, Boolean>> derivedMethods = new WeakHashMap<>();
  private @Nullable Advice advice;
  private @Nullable AdviceBodies adviceBodies;

  Provenance(ClassFiles files, Patterns declaredPublic) {
    this.files = files;
    this.declaredPublic = declaredPublic;
    originals = new Originals(files, declaredPublic);
  }

  /**
   * Tells whether the name of a class, and the names and types of its members, may be published.
   */
  public boolean mayTravel(Class<?> type) {
    if (type.isArray()) {
      return mayTravel(type.getComponentType());
    }
    return type.isPrimitive() || declaredPublic.cover(type) || originOf(type) != Origin.FOREIGN;
  }

  /** Tells whether a class may be named, and the instructions of this method of it published. */
  public boolean mayTravel(Class<?> type, String method, String descriptor) {
    if (type.isArray() || declaredPublic.cover(type) || originOf(type) != Origin.DERIVED) {
      return mayTravel(type);
    }
    Boolean verdict = derivedMethods.getOrDefault(type, Map.of()).get(method + descriptor);
    if (verdict == null) {
      Member member = loaded(type).method(method, descriptor);
      verdict = member != null && isOfTheBuild(type, member);
      derivedMethods.putIfAbsent(type, new HashMap<>());
      derivedMethods.get(type).put(method + descriptor, verdict);
    }
    return verdict;
  }

  /** Opcodes can spell a secret too, so they must come from the JDK or from the build's files. */
  private boolean isOfTheBuild(Class<?> type, Member method) {
    if (isMadeForASite(type)) {
      return new Wording(this, type).strangerIn(method) == null;
    }
    if (isEvent(type) && method.doesNothing()) {
      return true; // What the VM gives such a class while JFR is off.
    }
    Member before = inItsFile(type, method);
    if (before != null && method.hasInstructionsOf(before)) {
      return true;
    }
    if (files.agentJars().isEmpty()) {
      return false;
    }
    return before != null
        ? new WovenMethod(this, type, method).advises(before)
        : Wiring.isAccessor(type, method.name())
            && new WovenMethod(this, type, method).isAllWiring();
  }

  /** Tells whether no agent has changed a method of a linked class, whoever calls it public. */
  public boolean isAsInItsFile(Class<?> type, String method, String descriptor) {
    if (originOf(type) == Origin.FILE) {
      return true;
    }
    Member member = loaded(type).method(method, descriptor);
    Member before = member == null ? null : inItsFile(type, member);
    return member != null && before != null && member.hasInstructionsOf(before);
  }

  private @Nullable Member inItsFile(Class<?> type, Member method) {
    ParsedClass original = original(type);
    return original == null ? null : original.method(method.name(), method.descriptor());
  }

  private static boolean isEvent(@Nullable Class<?> type) {
    return type != null
        && (type.getName().equals("jdk.internal.event.Event") || isEvent(type.getSuperclass()));
  }

  private static boolean isMadeForASite(Class<?> type) {
    String name = type.getName();
    return type.isHidden()
        && (name.contains("$$Lambda/")
            || name.contains("$$TypeSwitch/")
            || name.contains("$$InjectedInvoker/"));
  }

  /** Must be called when a class was redefined or retransformed, before the next question. */
  public void forget(Class<?> type) {
    origins.remove(type);
    derivedMethods.remove(type);
    loaded.remove(type);
  }

  /** Frees the class files that are kept for speed. Call it when no question is in sight. */
  public void rest() {
    loaded.clear();
    beforeWeaving.clear();
  }

  /** Looks at no member of a generated class, so two of them may name each other. */
  boolean mayBeNamed(Class<?> type) {
    Origin origin = origins.get(type);
    if (origin != null && origin != Origin.FOREIGN) {
      return true;
    }
    if (type.isArray() || declaredPublic.cover(type) || isProxy(type) || isMadeForHandles(type)) {
      return mayTravel(type);
    }
    return new Wording(this, type).hasKnownName();
  }

  private static boolean isProxy(Class<?> type) {
    return type.getSuperclass() == Proxy.class && Proxy.isProxyClass(type);
  }

  private Origin originOf(Class<?> type) {
    Origin origin = origins.get(type);
    if (origin == null && !files.isReadable(type)) {
      // Only its name can be asked for so far, so this is not remembered.
      return originals.of(type) != null ? Origin.FILE : Origin.FOREIGN;
    }
    if (origin == null) {
      // A class may extend one that is named after it.
      origins.put(type, Origin.FOREIGN);
      origin = trace(type);
      origins.put(type, origin);
    }
    return origin;
  }

  private Origin trace(Class<?> type) {
    if (isProxy(type)) {
      for (Class<?> face : type.getInterfaces()) {
        if (!mayTravel(face)) {
          return Origin.FOREIGN;
        }
      }
      return Origin.JDK;
    }
    if (isMadeForHandles(type)) {
      return Origin.JDK;
    }
    if (files.isArchived(type) && isBuiltIn(type.getClassLoader())) {
      return Origin.FILE;
    }
    ParsedClass original = originals.of(type);
    if (original != null && loaded(type).isCopyOf(original)) {
      return Origin.FILE;
    }
    return new Wording(this, type).strangerInOutline() == null ? Origin.DERIVED : Origin.FOREIGN;
  }

  /** An archive also holds what other loaders found in its training run, wherever that lay. */
  private static boolean isBuiltIn(@Nullable ClassLoader loader) {
    return loader == null || loader instanceof BuiltinClassLoader;
  }

  /**
   * Lambda forms, their holders, species and concatenations, where only the JDK can define them.
   */
  private static boolean isMadeForHandles(Class<?> type) {
    String name = type.getName();
    return type.getClassLoader() == null
        && (name.startsWith("java.lang.String$$StringConcat")
            || (name.startsWith("java.lang.invoke.")
                && (type.isHidden() || name.endsWith("$Holder") || name.contains("$Species_"))));
  }

  ParsedClass loaded(Class<?> type) {
    ParsedClass file = loaded.get(type);
    ParsedClass unread = file == null && !files.isReadable(type) ? original(type) : null;
    if (unread != null) {
      return unread;
    }
    if (file == null) {
      file = new ParsedClass(files.bytesOf(type));
      loaded.put(type, file);
    }
    return file;
  }

  @Nullable ParsedClass original(Class<?> type) {
    ParsedClass file = beforeWeaving.get(type);
    if (file == null) {
      file = originals.of(type);
      if (file != null) {
        beforeWeaving.put(type, file);
      }
    }
    return file;
  }

  /** A class file with all that the build says of a class, and nothing else. */
  @Nullable ParsedClass source(Class<?> type) {
    return declaredPublic.cover(type) || originOf(type) == Origin.FILE
        ? loaded(type)
        : original(type);
  }

  @Nullable Class<?> resolve(Class<?> from, String internalName) {
    return files.resolve(from, internalName);
  }

  boolean isAgentClass(String internalName) {
    return originals.inAgentJars(internalName) != null;
  }

  /** Tells whether the file of an agent's class has a member of that name. */
  boolean isAgentMember(String owner, String name) {
    ParsedClass file = originals.inAgentJars(owner);
    return file != null && file.mentions(name);
  }

  AdviceBodies adviceBodies() {
    if (adviceBodies == null) {
      adviceBodies = new AdviceBodies(originals.agents());
    }
    return adviceBodies;
  }

  Advice advice() {
    if (advice == null) {
      advice = new Advice(originals.agents());
    }
    return advice;
  }
}
