package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges all static finals of one of the JDK's classes at once, and remembers the verdicts. Any
 * other class's are private, unless the operator has named them.
 */
final class Statics {
  /** How many initializers may wait for each other's verdicts. */
  private static final int MOST_NESTED = 10;

  private static final Kind[] KINDS = Kind.values();

  private final Provenance provenance;
  private final Patterns declaredPublic;

  /**
   * For each static that is not private: a semicolon, its name, a slash, and its kind's ordinal.
   */
  private final Map<Class<?>, String> verdicts = new WeakHashMap<>();

  private int nested;

  Statics(Provenance provenance, Patterns declaredPublic) {
    this.provenance = provenance;
    this.declaredPublic = declaredPublic;
  }

  Kind kindOf(Class<?> holder, String field) {
    if (declaredPublic.cover(holder, field)) {
      Member declared = onlyField(provenance.loaded(holder), field);
      return declared == null ? Kind.PRIVATE : JdkStatics.deep(declared.descriptor());
    }
    // Each time, since a verdict can be older than the write.
    if (!provenance.files.isJdk(holder) || provenance.files.mayBeOverwritten(holder)) {
      return Kind.PRIVATE;
    }
    if (field.equals("$assertionsDisabled")) {
      // An option of the VM. Nearly every class has one, so it must not cost an analysis.
      Member flag = provenance.loaded(holder).field(field, "Z");
      if (flag != null && flag.is(ACC_STATIC | ACC_FINAL | ACC_SYNTHETIC)) {
        return Kind.FIRM;
      }
    }
    if (provenance.files.wasRedefined(holder)) {
      ParsedClass file = provenance.loaded(holder);
      Member member = onlyField(file, field);
      Kind kind = member == null ? null : declaredKind(new Declared(holder, file, member));
      return kind != null ? kind : Kind.PRIVATE;
    }
    String verdict = verdicts.get(holder);
    if (verdict == null) {
      if (nested == MOST_NESTED) {
        return Kind.PRIVATE;
      }
      // What an initializer reads of one that waits for it depends on which began first.
      verdicts.put(holder, "");
      nested++;
      try {
        verdict = encode(judge(holder, new Initializer(provenance, this, holder)));
      } finally {
        nested--;
      }
      verdicts.put(holder, verdict);
    }
    int at = verdict.indexOf(";" + field + "/");
    return at < 0 ? Kind.PRIVATE : KINDS[verdict.charAt(at + field.length() + 2) - '0'];
  }

  /** Goes by the value itself, so it holds whoever has written the field or made the object. */
  boolean isEnumConstant(Class<?> holder, String field, @Nullable Object value) {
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

  /** The kind that a static has whatever its initializer does, or null. */
  @Nullable Kind declaredKind(Declared field) {
    Member member = field.member;
    if (declaredPublic.cover(field.holder, member.name())) {
      return JdkStatics.deep(member.descriptor());
    }
    return member.is(ACC_FINAL) && !provenance.files.mayBeOverwritten(field.holder)
        ? JdkStatics.kindOf(field.holder, field.file, member)
        : null;
  }

  private static String encode(Map<String, Kind> kinds) {
    StringBuilder verdict = new StringBuilder();
    for (Map.Entry<String, Kind> entry : kinds.entrySet()) {
      if (entry.getValue() != Kind.PRIVATE) {
        verdict.append(';').append(entry.getKey()).append('/').append(entry.getValue().ordinal());
      }
    }
    return verdict.toString();
  }

  private static @Nullable Member onlyField(ParsedClass file, String name) {
    Member found = null;
    for (Member field : file.fields()) {
      if (field.name().equals(name)) {
        if (found != null) {
          return null;
        }
        found = field;
      }
    }
    return found;
  }

  private Map<String, Kind> judge(Class<?> holder, Initializer initializer) {
    ParsedClass file = provenance.loaded(holder);
    Map<String, Kind> kinds = new HashMap<>();
    Kind enumTable = Kind.FIRM_TABLE;
    for (Member field : file.fields()) {
      if (field.is(ACC_STATIC)) {
        Kind kind = field.is(ACC_FINAL) ? JdkStatics.kindOf(holder, file, field) : Kind.PRIVATE;
        kind = kind != null ? kind : initializer.kindOf(field);
        // An obfuscator may give two fields one name.
        kinds.put(field.name(), kinds.containsKey(field.name()) ? Kind.PRIVATE : kind);
        if (field.is(ACC_ENUM) && kind != Kind.FIRM) {
          enumTable = Kind.BARE_TABLE;
        }
      }
    }
    for (String name : List.of("$VALUES", "ENUM$VALUES")) {
      Member values =
          kinds.get(name) == Kind.ARRAY && holder.isEnum() ? onlyField(file, name) : null;
      if (values != null && values.is(ACC_SYNTHETIC)) {
        kinds.put(name, enumTable);
      }
    }
    return kinds;
  }
}
