package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/** A field or a method with the class that declares it, found as the VM would, or not at all. */
final class Declared {
  final Class<?> holder;
  final ParsedClass file;
  final Member member;

  Declared(Class<?> holder, ParsedClass file, Member member) {
    this.holder = holder;
    this.file = file;
    this.member = member;
  }

  static @Nullable Declared field(
      Provenance classes, @Nullable Class<?> owner, String name, String descriptor) {
    if (owner == null) {
      return null;
    }
    ParsedClass file = classes.loaded(owner);
    Member member = file.field(name, descriptor);
    if (member != null) {
      return new Declared(owner, file, member);
    }
    for (Class<?> face : owner.getInterfaces()) {
      Declared inherited = field(classes, face, name, descriptor);
      if (inherited != null) {
        return inherited;
      }
    }
    return field(classes, owner.getSuperclass(), name, descriptor);
  }

  /** Does not find a default method that is inherited. */
  static @Nullable Declared method(
      Provenance classes, @Nullable Class<?> owner, String name, String descriptor) {
    for (Class<?> type = owner; type != null; type = type.getSuperclass()) {
      ParsedClass file = classes.loaded(type);
      Member member = file.method(name, descriptor);
      if (member != null) {
        return new Declared(type, file, member);
      }
    }
    return null;
  }

  /** Tells whether a call that names this method in that class can reach no other. */
  boolean isOnlyTargetIn(Class<?> owner) {
    return member.is(ACC_FINAL) || member.is(ACC_PRIVATE) || Modifier.isFinal(owner.getModifiers());
  }

  /** The method that a call of this one reaches in an object of a class. */
  @Nullable Declared selectIn(Provenance classes, Class<?> receiver) {
    Declared found = method(classes, receiver, member.name(), member.descriptor());
    if (found == null || found.member.is(ACC_PRIVATE) || found.member.is(ACC_STATIC)) {
      return null;
    }
    boolean overrides =
        member.is(ACC_PUBLIC)
            || member.is(ACC_PROTECTED)
            || (found.holder.getClassLoader() == holder.getClassLoader()
                && found.holder.getPackageName().equals(holder.getPackageName()));
    return overrides ? found : null;
  }

  Cell cellIn(Thing.Instance instance) {
    return instance.field(holder, member.name(), member.descriptor());
  }

  boolean isSameAs(Declared other) {
    return holder == other.holder
        && member.name().equals(other.member.name())
        && member.descriptor().equals(other.member.descriptor());
  }
}
