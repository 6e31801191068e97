package fleetwarm.hotspot.secrets;

import fleetwarm.claims.ByIdentity;
import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;

/**
 * Tells whether a generated or woven class says only what the build says too. Its sources are the
 * files of itself before weaving, its supertypes, the class after which it is named, and the
 * agents' advice. Each check returns the first name or literal that none of them has, or null.
 */
final class Wording {
  /**
   * What the JDK, JFR, CGLIB, ByteBuddy, Hibernate, OpenTelemetry and Datadog put into the names
   * they make.
   */
  private static final Set<String> GENERATORS_WORDS =
      Set.of(
          ("<init> <clinit> arg get Lambda LAMBDA INSTANCE TypeSwitch typeSwitch InjectedInvoker"
                  + " invoke V reflect writeReplace readObject writeObject"
                  + " CGLIB SpringCGLIB EnhancerByCGLIB EnhancerBySpringCGLIB FastClass BOUND BIND"
                  + " FACTORY DATA THREAD STATIC CALLBACK CALLBACKS FILTER SET STATICHOOK CONSTRUCTED"
                  + " Method Proxy emptyArgs findMethodProxy beanFactory"
                  + " ByteBuddy HibernateProxy HibernateInstantiator HibernateAccessOptimizer"
                  + " hibernate interceptor read write"
                  + " opentelemetryVirtualField VirtualFieldImpl VirtualFieldAccessor field set"
                  + " datadogContext dd instrument put DD unwrap serialVersionUID"
                  + " ref WeakReference"
                  + " eventConfiguration startTime duration begin end commit shouldCommit isEnabled")
              .split(" "));

  /** The type of a field that JFR adds to each class of events. It is seldom loaded. */
  private static final String EVENTS_SETTINGS = "jdk/jfr/internal/event/EventConfiguration";

  /** Hibernate names such a class after the properties that it copies. */
  private static final String OPTIMIZER = "HibernateAccessOptimizer";

  /** Generators number what they make. A longer number, or a second, may be anything. */
  private static final int MOST_DIGITS = 3;

  private final Provenance provenance;
  private final Class<?> type;
  private final ParsedClass file;
  private final @Nullable ParsedClass original;
  private final List<Class<?>> relatives = new ArrayList<>();

  Wording(Provenance provenance, Class<?> type) {
    this.provenance = provenance;
    this.type = type;
    file = provenance.loaded(type);
    original = provenance.original(type);
    addSupertypes(type, relatives);
    String name = file.name();
    for (int end = name.lastIndexOf('$'); end > 0; end = name.lastIndexOf('$', end - 1)) {
      Class<?> host = provenance.resolve(type, name.substring(0, end));
      if (host != null) {
        relatives.add(host);
        addSupertypes(host, relatives);
      }
    }
  }

  private static void addSupertypes(Class<?> type, List<Class<?>> found) {
    List<Class<?>> direct = new ArrayList<>(List.of(type.getInterfaces()));
    if (type.getSuperclass() != null) {
      direct.add(type.getSuperclass());
    }
    for (Class<?> supertype : direct) {
      if (!ByIdentity.contains(found, supertype)) {
        found.add(supertype);
        addSupertypes(supertype, found);
      }
    }
  }

  /** Checks the names of the class, its supertypes and its members. */
  @Nullable String strangerInOutline() {
    if (!hasKnownName()) {
      return file.name();
    }
    for (Class<?> relative : relatives) {
      if (relative.isAssignableFrom(type) && !provenance.mayTravel(relative)) {
        return relative.getName();
      }
    }
    List<Member> members = new ArrayList<>(file.fields());
    members.addAll(file.methods());
    for (Member member : members) {
      if (!isKnownMember(member.name())) {
        return member.name();
      }
      if (!isKnownDescriptor(member.descriptor())) {
        return member.descriptor();
      }
    }
    return null;
  }

  boolean hasKnownName() {
    return original != null || isMadeOfKnownNames(type.isHidden() ? withoutAddress() : file.name());
  }

  private String withoutAddress() {
    return type.getName().substring(0, type.getName().indexOf('/')).replace('.', '/');
  }

  /** Checks the instructions of a method that the JDK has generated. */
  @Nullable String strangerIn(Member method) {
    Literals literals = new Literals();
    method.decode().accept(literals);
    return strangerIn(literals);
  }

  /** Tells whether an instruction has no name or literal that is a stranger. */
  boolean knows(AbstractInsnNode instruction) {
    Literals literals = new Literals();
    instruction.accept(literals);
    return strangerIn(literals) == null;
  }

  boolean isSelfOrSupertype(String name) {
    for (Class<?> relative : relatives) {
      if (relative.isAssignableFrom(type) && Type.getInternalName(relative).equals(name)) {
        return true;
      }
    }
    return name.equals(file.name());
  }

  private @Nullable String strangerIn(Literals literals) {
    for (String name : literals.classNames) {
      if (!isKnownClass(name)) {
        return name;
      }
    }
    for (String descriptor : literals.descriptors) {
      if (!isKnownDescriptor(descriptor)) {
        return descriptor;
      }
    }
    for (Handle member : literals.members) {
      if (!isKnownMember(member.getName())
          && !isDeclared(member)
          && !provenance.isAgentMember(member.getOwner(), member.getName())) {
        return member.getName();
      }
    }
    for (String string : literals.strings) {
      if (!isKnownString(string)) {
        return string;
      }
    }
    Set<Number> numbers = literals.tellingNumbers();
    return numbers.isEmpty() ? null : numbers.iterator().next().toString();
  }

  private boolean isInSources(String text) {
    if (original != null && original.mentions(text)) {
      return true;
    }
    for (Class<?> relative : relatives) {
      ParsedClass source = provenance.source(relative);
      if (source != null && source.mentions(text)) {
        return true;
      }
    }
    return provenance.advice().mentions(text);
  }

  private boolean isKnownString(String text) {
    return text.isEmpty()
        || text.equals("_") // The name of a dynamic constant that needs none.
        || isInSources(text)
        || (type.isHidden() && Wiring.reportsFailureIn(withoutAddress().replace('/', '.'), text))
        || isLoadedAndTravels(text.replace('.', '/'));
  }

  boolean isKnownClass(String name) {
    if (name.equals(file.name())
        || name.equals(EVENTS_SETTINGS)
        || (original != null && original.mentions(name))) {
      return true;
    }
    Class<?> named = provenance.resolve(type, name);
    if (named != null) {
      return provenance.mayBeNamed(named);
    }
    return isInSources(name) || isMadeOfKnownNames(name);
  }

  private boolean isLoadedAndTravels(String name) {
    Class<?> named = provenance.resolve(type, name);
    return named != null && provenance.mayBeNamed(named);
  }

  private boolean isKnownDescriptor(String descriptor) {
    if (original != null && original.mentions(descriptor)) {
      return true;
    }
    for (int at = descriptor.indexOf('L'); at >= 0; ) {
      int end = descriptor.indexOf(';', at);
      if (!isKnownClass(descriptor.substring(at + 1, end))) {
        return isInSources(descriptor);
      }
      at = descriptor.indexOf('L', end);
    }
    return true;
  }

  /** Tells whether a member is one of a class whose names may travel. */
  private boolean isDeclared(Handle member) {
    Class<?> owner = provenance.resolve(type, member.getOwner());
    if (owner == null || owner.isArray()) {
      return false;
    }
    List<Class<?>> holders = new ArrayList<>(List.of(owner));
    addSupertypes(owner, holders);
    for (Class<?> holder : holders) {
      ParsedClass held = provenance.loaded(holder);
      if (held.method(member.getName(), member.getDesc()) != null
          || held.field(member.getName(), member.getDesc()) != null) {
        return provenance.mayTravel(holder);
      }
    }
    return false;
  }

  private boolean isKnownMember(String name) {
    return GENERATORS_WORDS.contains(name) || isInSources(name) || isMadeOfWords(name);
  }

  /**
   * Tells whether a class's name is that of a class of the build with known words after it, or is
   * all known words.
   */
  private boolean isMadeOfKnownNames(String name) {
    for (int end = name.length(); end > 0; end = name.lastIndexOf('$', end - 1)) {
      String stem = name.substring(0, end);
      if (isBuildClass(stem) && isMadeOfWords(name.substring(end))) {
        return true;
      }
    }
    return name.contains("/") && isMadeOfWords(name.replace('/', '$'));
  }

  private boolean isBuildClass(String name) {
    Class<?> named = name.equals(file.name()) ? null : provenance.resolve(type, name);
    return named != null ? provenance.mayBeNamed(named) : provenance.isAgentClass(name);
  }

  private boolean isMadeOfWords(String name) {
    int numbers = 0;
    for (String piece : name.split("\\$")) {
      for (String part : isWord(piece) ? new String[0] : piece.split("_")) {
        if (!isWord(part) && (!isNumbered(part) || ++numbers > 1)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isWord(String piece) {
    return piece.isEmpty()
        || GENERATORS_WORDS.contains(piece)
        || isInSources(piece)
        || provenance.advice().hasWord(piece)
        || (piece.startsWith(OPTIMIZER) && listsProperties(piece.substring(OPTIMIZER.length())));
  }

  /** Each of an entity's properties follows one hex digit, which tells a field from a method. */
  private boolean listsProperties(String list) {
    for (int end = list.length(); end > 1 && Character.digit(list.charAt(0), 16) >= 0; end--) {
      if (isInSources(list.substring(1, end)) && listsProperties(list.substring(end))) {
        return true;
      }
    }
    return list.isEmpty();
  }

  /** Tells whether a piece is a small number, alone or behind a generator's word. */
  private static boolean isNumbered(String piece) {
    int end = piece.length();
    while (end > 0
        && piece.length() - end < MOST_DIGITS
        && Character.isDigit(piece.charAt(end - 1))) {
      end--;
    }
    return end == 0 || GENERATORS_WORDS.contains(piece.substring(0, end));
  }
}
