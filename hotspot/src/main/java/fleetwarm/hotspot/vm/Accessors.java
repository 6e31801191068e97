package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The method handles through which reflection reaches members. The JDK gives each busy one a form
 * of its own, whose class can be found only by way of that member.
 */
public final class Accessors {
  /** A class's table of reflected members, a member's accessor, and that one's handle. */
  public static final List<String> WAYS =
      List.of(
          "declaredMethods.methodAccessor.target",
          "declaredPublicMethods.methodAccessor.target",
          "declaredConstructors.constructorAccessor.target",
          "publicConstructors.constructorAccessor.target",
          "declaredFields.overrideFieldAccessor.getter",
          "declaredFields.overrideFieldAccessor.setter",
          "declaredFields.fieldAccessor.getter",
          "declaredFields.fieldAccessor.setter",
          "declaredPublicFields.overrideFieldAccessor.getter",
          "declaredPublicFields.overrideFieldAccessor.setter",
          "declaredPublicFields.fieldAccessor.getter",
          "declaredPublicFields.fieldAccessor.setter");

  /** Reflection puts fewer adapters than this around a member's direct handle. */
  private static final int MOST_ADAPTERS = 8;

  /** A member is given by its name and descriptor. That of a field is {@code ()}. */
  public record Accessor(Class<?> holder, String member, String way) {}

  private final Vm vm;

  public Accessors(Vm vm) {
    this.vm = vm;
  }

  /** The class of the accessor's own form, or null if it has none yet. */
  public @Nullable Class<?> formOf(Accessor accessor) {
    for (Member member : tableOf(accessor.holder, accessor.way)) {
      boolean mayFit =
          member instanceof Constructor || accessor.member.startsWith(member.getName());
      Class<?> form = mayFit ? formOf(member, accessor.way) : null;
      if (form != null && textOf(member).equals(accessor.member)) {
        return form;
      }
    }
    return null;
  }

  /** The accessor whose own form has this class, or null if it is any other form. */
  public @Nullable Accessor behind(Class<?> form) {
    List<Class<?>> holders = new ArrayList<>();
    for (VmField field : vm.classOf(form).fields()) {
      if (field.isStatic() && field.read(form) instanceof MethodHandle handle) {
        addHolders(handle, MOST_ADAPTERS, holders);
      }
    }
    for (Class<?> holder : holders) {
      for (String way : WAYS) {
        for (Member member : tableOf(holder, way)) {
          if (formOf(member, way) == form) {
            return new Accessor(holder, textOf(member), way);
          }
        }
      }
    }
    return null;
  }

  private void addHolders(MethodHandle handle, int depth, List<Class<?>> holders) {
    if (follow(follow(handle, "member"), "clazz") instanceof Class<?> holder) {
      if (!holders.contains(holder)) {
        holders.add(holder);
      }
    } else if (depth > 0) {
      for (VmField field : vm.classOf(handle.getClass()).fields()) {
        if (!field.isStatic() && field.read(handle) instanceof MethodHandle inner) {
          addHolders(inner, depth - 1, holders);
        }
      }
    }
  }

  private Member[] tableOf(Class<?> holder, String way) {
    Object tables =
        follow(holder, "reflectionData") instanceof Reference<?> soft ? Referents.of(soft) : null;
    return follow(tables, way.substring(0, way.indexOf('.'))) instanceof Member[] table
        ? table
        : new Member[0];
  }

  private @Nullable Class<?> formOf(Member member, String way) {
    int last = way.lastIndexOf('.');
    Object accessor = follow(member, way.substring(way.indexOf('.') + 1, last));
    Object handle = follow(accessor, way.substring(last + 1));
    return handle instanceof MethodHandle ? VmHandles.ownFormOf(handle) : null;
  }

  /** By the field's name, so that no class of the JDK's is loaded for its offset. */
  private @Nullable Object follow(@Nullable Object object, String name) {
    for (Class<?> type = object == null ? null : object.getClass();
        type != null;
        type = type.getSuperclass()) {
      VmField field = vm.classOf(type).field(name);
      if (field != null && !field.isStatic() && field.descriptor().length() > 1) {
        return Raw.UNSAFE.getReferenceVolatile(object, field.offset);
      }
    }
    return null;
  }

  private static String textOf(Member member) {
    if (!(member instanceof Executable executable)) {
      return member.getName() + "()";
    }
    StringBuilder text = new StringBuilder(member instanceof Method ? member.getName() : "<init>");
    text.append('(');
    for (Class<?> parameter : executable.getParameterTypes()) {
      text.append(parameter.descriptorString());
    }
    Class<?> result = member instanceof Method method ? method.getReturnType() : void.class;
    return text.append(')').append(result.descriptorString()).toString();
  }
}
