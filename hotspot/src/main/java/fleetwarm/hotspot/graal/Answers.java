package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.claims.ArrayLength;
import fleetwarm.hotspot.claims.ConstantValue;
import fleetwarm.hotspot.claims.Identity;
import fleetwarm.hotspot.claims.IsNull;
import fleetwarm.hotspot.names.ClassName;
import fleetwarm.hotspot.names.ElementOf;
import fleetwarm.hotspot.names.FieldOf;
import fleetwarm.hotspot.names.Literal;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.Vm;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;
import jdk.vm.ci.hotspot.HotSpotConstantReflectionProvider;
import jdk.vm.ci.hotspot.HotSpotJVMCIRuntime;
import jdk.vm.ci.hotspot.HotSpotMemoryAccessProvider;
import jdk.vm.ci.hotspot.HotSpotObjectConstant;
import jdk.vm.ci.meta.Constant;
import jdk.vm.ci.meta.JavaConstant;
import jdk.vm.ci.meta.JavaKind;
import jdk.vm.ci.meta.MemoryAccessProvider;
import jdk.vm.ci.meta.MethodHandleAccessProvider;
import jdk.vm.ci.meta.ResolvedJavaField;
import org.jspecify.annotations.Nullable;

/**
 * What Graal learns of the heap. Each answer is recorded as a claim, and where none can be made the
 * answer is "don't know", so that the code looks at run time.
 */
final class Answers extends HotSpotConstantReflectionProvider {
  private final Naming naming;
  private final Recording recording;
  private final Publicity publicity;
  private final Initialization initialization;
  private final Set<Object> completeArrays =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));
  private final MethodHandleAccessProvider handles;
  private final MemoryAccessProvider memory;

  Answers(Naming naming, Recording recording, Publicity publicity, Initialization initialization) {
    super(HotSpotJVMCIRuntime.runtime());
    this.naming = naming;
    this.recording = recording;
    this.publicity = publicity;
    this.initialization = initialization;
    handles = new HandleAnswers(super.getMethodHandleAccess(), naming, initialization);
    memory =
        new MemoryAnswers((HotSpotMemoryAccessProvider) super.getMemoryAccessProvider(), naming);
  }

  static @Nullable Object objectOf(@Nullable Constant constant) {
    return constant instanceof HotSpotObjectConstant object ? object.asObject(Object.class) : null;
  }

  @Override
  public @Nullable JavaConstant readFieldValue(
      ResolvedJavaField field, @Nullable JavaConstant receiver) {
    Class<?> holder = Vm.mirrorOf(field.getDeclaringClass());
    Object object = objectOf(receiver);
    if (Origins.isOurs(object == null ? holder : object.getClass())) {
      return super.readFieldValue(field, receiver); // A snippet reads Graal's own configuration.
    }
    Naming.Known owner = object == null ? null : naming.known(object);
    if (!Folding.isConstant(field)
        || !naming.canName(holder)
        || (field.isStatic()
            ? !initialization.mayClaim(holder) || Reassigned.includes(field)
            : owner == null)) {
      return null;
    }
    JavaConstant value = super.readFieldValue(field, receiver);
    if (value == null || (value.isDefaultForKind() && !field.isFinal())) {
      return null;
    }
    Naming.Openness openness = opennessOf(field, owner);
    if (openness == Naming.Openness.PRIVATE
        && Folding.isStable(field)
        && field.getType().isArray()
        && !value.isNull()) {
      return null; // Graal would count on reading its elements.
    }
    if (field.getName().startsWith("$SwitchMap$") && Publicity.isEnumTable(field)) {
      completeArrays.add(objectOf(value));
    }
    return answer(
        value,
        openness,
        () ->
            new FieldOf(naming.type(holder), field.getName(), owner == null ? null : owner.name()));
  }

  private Naming.Openness opennessOf(ResolvedJavaField field, Naming.@Nullable Known owner) {
    if (owner == null ? publicity.isPublic(field) : Folding.isStructural(field)) {
      return Naming.Openness.PUBLIC;
    }
    // Other objects may have been filled in since their class's initializer made them.
    boolean immutable =
        field
            .getDeclaringClass()
            .getName()
            .matches("Ljava/lang/(String|Character|Byte|Short|Integer|Long);");
    return owner != null && immutable ? owner.openness() : Naming.Openness.PRIVATE;
  }

  @Override
  public @Nullable JavaConstant readArrayElement(JavaConstant array, int index) {
    Naming.Known owner = openArray(array);
    JavaConstant value = owner == null ? null : super.readArrayElement(array, index);
    if (owner == null || value == null || owner.openness() == Naming.Openness.LITERAL) {
      return value;
    }
    boolean complete = completeArrays.contains(objectOf(array));
    return value.isDefaultForKind() && !complete
        ? null
        : answer(value, owner.openness(), () -> new ElementOf(owner.name(), index, complete));
  }

  @Override
  public @Nullable Integer readArrayLength(JavaConstant array) {
    Naming.Known owner = openArray(array);
    Integer length = owner == null ? null : super.readArrayLength(array);
    if (owner != null && length != null && owner.openness() != Naming.Openness.LITERAL) {
      recording.claim(new ArrayLength(owner.name(), length));
    }
    return length;
  }

  private Naming.@Nullable Known openArray(JavaConstant array) {
    Object object = objectOf(array);
    Naming.Known known =
        object == null || !object.getClass().isArray() ? null : naming.known(object);
    return known == null || known.openness() == Naming.Openness.PRIVATE ? null : known;
  }

  private @Nullable JavaConstant answer(
      JavaConstant value, Naming.Openness openness, Supplier<Name> path) {
    Object object = objectOf(value);
    if (object != null) {
      boolean pointless = openness == Naming.Openness.PRIVATE && Folding.isOnlyAValue(object);
      return !pointless && naming.reach(path.get(), object, openness) ? value : null;
    }
    if (value.isNull()) {
      recording.claim(new IsNull(path.get()));
    } else if (openness == Naming.Openness.PRIVATE && value.getJavaKind() != JavaKind.Boolean) {
      return null;
    } else if (openness != Naming.Openness.LITERAL) {
      recording.claim(new ConstantValue(path.get(), bitsOf(value)));
    }
    return value;
  }

  private static long bitsOf(JavaConstant value) {
    return switch (value.getJavaKind()) {
      case Boolean -> value.asBoolean() ? 1 : 0;
      case Float -> Float.floatToRawIntBits(value.asFloat());
      case Double -> Double.doubleToRawLongBits(value.asDouble());
      default -> value.asLong();
    };
  }

  @Override
  public @Nullable Boolean constantEquals(Constant x, Constant y) {
    Object one = objectOf(x);
    Object other = objectOf(y);
    if (one == null
        || other == null
        || one == other
        || one.getClass() != other.getClass()
        || Origins.isOurs(one.getClass())) {
      return super.constantEquals(x, y);
    }
    Naming.Known first = naming.known(one);
    Naming.Known second = naming.known(other);
    if (first == null || second == null) {
      return null;
    }
    if (!isItsOwnName(first.name()) || !isItsOwnName(second.name())) {
      recording.claim(new Identity(first.name(), second.name(), false));
    }
    return false;
  }

  private static boolean isItsOwnName(Name name) {
    return name instanceof Literal || name instanceof ClassName;
  }

  @Override
  public @Nullable JavaConstant unboxPrimitive(JavaConstant box) {
    if (super.unboxPrimitive(box) == null) {
      return null;
    }
    return readFieldValue(((HotSpotObjectConstant) box).getType().getInstanceFields(false)[0], box);
  }

  @Override
  public @Nullable JavaConstant boxPrimitive(JavaConstant value) {
    return null;
  }

  @Override
  public MethodHandleAccessProvider getMethodHandleAccess() {
    return handles;
  }

  @Override
  public MemoryAccessProvider getMemoryAccessProvider() {
    return memory;
  }
}
