package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_ENUM;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Tells which values of any class are public: by the operator's word, or by its class file. */
public final class Publicity {
  private static final int MOST_INITIALIZERS = 128;

  private final Patterns patterns;
  private final Provenance provenance;
  private final Map<Class<?>, Map<String, Making>> makings = new WeakHashMap<>();

  /** The operator's patterns name classes, or fields as {@code CLASS.FIELD}; * is a wildcard. */
  public Publicity(ClassFiles files, List<String> operatorPatterns) {
    patterns = new Patterns(operatorPatterns);
    provenance = new Provenance(files, patterns);
  }

  /** Tells whether the operator has named a field. An obfuscator may give its name to a second. */
  public boolean isDeclared(Class<?> holder, String field) {
    if (!patterns.cover(holder, field)) {
      return false;
    }
    int namesakes = 0;
    for (Member member : provenance.loaded(holder).fields()) {
      namesakes += member.name().equals(field) ? 1 : 0;
    }
    return namesakes == 1;
  }

  /**
   * Tells whether a static holds the enum's constant that has its name and place. It goes by the
   * value itself, so it holds whoever has written the field or made the object.
   */
  public boolean isEnumConstant(Class<?> holder, String field, @Nullable Object value) {
    if (!(value instanceof Enum<?> constant)
        || constant.getDeclaringClass() != holder
        || !field.equals(constant.name())) {
      return false;
    }
    int ordinal = 0;
    for (Member member : provenance.loaded(holder).fields()) {
      if (member.is(ACC_ENUM)) {
        if (member.name().equals(field)) {
          return ordinal == constant.ordinal();
        }
        ordinal++;
      }
    }
    return false;
  }

  /** What the class file says of a static's value. */
  public Making makingOf(Class<?> holder, String field, String descriptor) {
    Map<String, Making> known = makings.get(holder);
    if (known == null) {
      known = Initializer.read(holder, provenance);
      if (makings.size() == MOST_INITIALIZERS) {
        makings.clear();
      }
      makings.put(holder, known);
    }
    return known.getOrDefault(field + descriptor, Making.UNKNOWN);
  }

  /** Tells whether a method does nothing with a static but to call it and to test it for null. */
  public boolean onlyCalls(Class<?> user, String method, String descriptor, String field) {
    Flow flow = Flow.of(user, method, descriptor, provenance);
    return flow != null && !flow.passesOn(field);
  }

  /** Shares this one's class files, and lets the classes travel that the operator has named. */
  public Provenance provenance() {
    return provenance;
  }
}
