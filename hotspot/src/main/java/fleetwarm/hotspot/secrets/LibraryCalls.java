package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.Thing.Given;
import fleetwarm.hotspot.secrets.Thing.Holder;
import fleetwarm.hotspot.secrets.Thing.Instance;
import fleetwarm.hotspot.secrets.Thing.Sequence;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The effects of the calls that the {@link Library} knows. For any other, the result is null. */
final class LibraryCalls {
  private static final Value NOT_PLAIN =
      Value.privateBy("an object that may give any text or hash");

  private final Heap heap;

  LibraryCalls(Heap heap) {
    this.heap = heap;
  }

  @Nullable Value resultOf(Step step, InvokeDynamicInsnNode site) {
    for (Object argument : site.bsmArgs) {
      if (argument instanceof ConstantDynamic) {
        return null;
      }
    }
    return switch (site.bsm.getOwner()) {
      case "java/lang/invoke/StringConcatFactory" ->
          concatenate(step, Type.getArgumentTypes(site.desc));
      case "java/lang/invoke/LambdaMetafactory" -> {
        Value lambda = Value.of(holderOf(step));
        for (int i = 0; i < step.op.inputs.length; i++) {
          hold(step, input(step, i));
        }
        yield lambda;
      }
      default -> null;
    };
  }

  @Nullable Value resultOf(Step step, MethodInsnNode call) {
    if (call.name.equals("clone") && call.owner.startsWith("[")) {
      Sequence copy = step.sequence(true);
      heap.add(copy.length, heap.lengthOf(input(step, 0)));
      heap.store(copy, copy.elements, heap.elementsOf(input(step, 0)));
      return Value.of(copy).given(input(step, 0));
    }
    if (call.name.equals("arraycopy") && call.owner.equals("java/lang/System")) {
      Value range = input(step, 1).given(input(step, 3)).given(input(step, 4));
      heap.storeElement(
          input(step, 2),
          heap.elementsOf(input(step, 0)).given(range).given(heap.read(step.control())));
      return Value.PUBLIC;
    }
    if (call.name.equals("getClass") && call.desc.equals("()Ljava/lang/Class;")) {
      return classOf(input(step, 0));
    }
    if (Library.isFunction(call.owner, call.name, call.desc)) {
      return apply(step, call);
    }
    return Library.makesHolder(call.owner, call.name, call.desc) ? makeHolder(step, call) : null;
  }

  /** Other things may be lambdas, and the name of a lambda's class holds an address. */
  private static Value classOf(Value object) {
    Value type = Given.value(Kind.SEALED).given(object);
    for (Thing thing : object.things) {
      type = thing instanceof Instance || thing instanceof Sequence ? type : type.given(NOT_PLAIN);
    }
    return type;
  }

  private Value concatenate(Step step, Type[] parts) {
    Value text = Given.value(Kind.TEXT);
    for (int i = 0; i < parts.length; i++) {
      text =
          text.given(
              contentOf(
                  input(step, i), parts[i].getSort() < Type.ARRAY ? "I" : "Ljava/lang/Object;"));
    }
    return escapeIfPrivate(step, text, 0);
  }

  private Value apply(Step step, MethodInsnNode call) {
    List<Type> types = parametersOf(call);
    Value inputs = Value.PUBLIC;
    for (int i = 0; i < types.size(); i++) {
      inputs = inputs.given(contentOf(input(step, i), types.get(i).getDescriptor()));
    }
    Type result = Type.getReturnType(call.desc);
    if (Library.isBuilder(call.owner)) {
      escapeIfPrivate(step, inputs, 1);
      heap.storeElement(input(step, 0), inputs.given(heap.read(step.control())));
      if (result.getSort() == Type.OBJECT && result.getInternalName().equals(call.owner)) {
        return input(step, 0);
      }
    } else if (call.name.equals("<init>")) {
      // A subclass's constructor calls that of a big number, too.
      heap.spoil(input(step, 0), NOT_PLAIN);
      heap.add(step.input(0), inputs);
    }
    escapeIfPrivate(step, inputs, 0);
    if (result.getSort() != Type.ARRAY) {
      return plain(result.getDescriptor()).given(inputs);
    }
    Sequence array = step.sequence(true);
    heap.add(array.elements, plain(result.getDescriptor().substring(1)));
    return Value.of(array).given(inputs);
  }

  private static Value plain(String descriptor) {
    return descriptor.length() == 1
        ? Value.PUBLIC
        : Given.value(Library.isText(descriptor) ? Kind.TEXT : Kind.SEALED);
  }

  /** An argument that is not plain may be called back, and may keep the others. */
  private Value escapeIfPrivate(Step step, Value result, int first) {
    for (int i = first; i < step.op.inputs.length && result.isPrivate(); i++) {
      heap.escape(input(step, i));
    }
    return result;
  }

  /** Private unless all is public that a function can learn from an argument of this type. */
  private Value contentOf(Value argument, String descriptor) {
    if (Library.isIndifferent(descriptor)) {
      return Value.PUBLIC;
    }
    Value content = Value.PUBLIC.given(argument);
    if (descriptor.startsWith("[")) {
      return contentOf(heap.elementsOf(argument), descriptor.substring(1))
          .given(heap.lengthOf(argument));
    }
    for (int i = 0; i < argument.things.length && descriptor.length() > 1; i++) {
      Thing thing = argument.things[i];
      Kind kind = thing instanceof Given given ? given.kind : Kind.PRIVATE;
      if (thing instanceof Sequence builder && !builder.isArray) {
        content = content.given(heap.elementsOf(Value.of(builder)));
      } else if (kind == Kind.FIRM) {
        content = Kind.ofFirm(descriptor) == Kind.FIRM ? content.given(NOT_PLAIN) : content;
      } else if (kind != Kind.TEXT && (kind != Kind.SEALED || Library.isLoose(descriptor))) {
        content = content.given(NOT_PLAIN);
      }
    }
    return content;
  }

  private Value makeHolder(Step step, MethodInsnNode call) {
    List<Type> types = parametersOf(call);
    Value result = Value.of(holderOf(step));
    for (int i = 0; i < types.size(); i++) {
      Value held = input(step, i);
      if (types.get(i).getSort() == Type.ARRAY) {
        held = heap.elementsOf(held).given(heap.lengthOf(held));
      }
      // Arrays of arrays are copied too, as the clauses of a loop are.
      result = result.given(types.get(i).getDescriptor().startsWith("[[") ? NOT_PLAIN : held);
      hold(step, held);
    }
    return result;
  }

  private static Holder holderOf(Step step) {
    if (step.made == null) {
      step.made = new Holder();
    }
    return (Holder) step.made;
  }

  private void hold(Step step, Value held) {
    heap.add(holderOf(step).held, held);
    heap.escape(held);
  }

  private static List<Type> parametersOf(MethodInsnNode call) {
    List<Type> types = new ArrayList<>();
    if (call.getOpcode() != Opcodes.INVOKESTATIC) {
      types.add(Type.getObjectType(call.owner));
    }
    for (Type parameter : Type.getArgumentTypes(call.desc)) {
      types.add(parameter);
    }
    return types;
  }

  private Value input(Step step, int i) {
    return heap.read(step.input(i));
  }
}
