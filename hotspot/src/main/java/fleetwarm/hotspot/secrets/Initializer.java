package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARRAYLENGTH;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.NEWARRAY;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Follows each static of a class back to the instruction of its initializer that makes the value.
 * Where one of several can, a setting may choose, and so nothing is known.
 */
final class Initializer {
  private final Provenance provenance;
  private final Flow flow;
  private final Formulas formulas;

  private Initializer(Flow flow, Provenance provenance) {
    this.provenance = provenance;
    this.flow = flow;
    formulas = new Formulas(provenance);
  }

  /** By each static's name and descriptor. An initializer from outside the build tells nothing. */
  static Map<String, Making> read(Class<?> holder, Provenance provenance) {
    Flow flow = Flow.of(holder, "<clinit>", "()V", provenance);
    return flow == null ? Map.of() : new Initializer(flow, provenance).makings();
  }

  private Map<String, Making> makings() {
    Map<String, Making> makings = new HashMap<>();
    for (Member field : provenance.loaded(flow.holder).fields()) {
      if (field.is(ACC_STATIC)) {
        makings.put(field.name() + field.descriptor(), describe(field));
      }
    }
    return makings;
  }

  private Making describe(Member field) {
    Set<AbstractInsnNode> sources = flow.sourcesOfStatic(field.name(), field.descriptor());
    Formula formula = mayReachAMember(field.descriptor()) ? formulas.of(flow, sources) : null;
    if (formula == null) {
      String shape = sources.size() == 1 ? shapeOf(sources.iterator().next()) : "";
      return shape.isEmpty() ? Making.UNKNOWN : new Making(shape, false, Set.of(), Set.of());
    }
    Set<String> classes = new HashSet<>();
    Set<String> names = new HashSet<>();
    formula.addLiterals(classes, names);
    return new Making("", formula.mayBeNull(), Set.copyOf(classes), Set.copyOf(names));
  }

  private static boolean mayReachAMember(String descriptor) {
    return descriptor.equals("I")
        || descriptor.equals("J")
        || descriptor.equals("Ljava/lang/Object;")
        || descriptor.startsWith("Ljava/lang/invoke/")
        || descriptor.endsWith("FieldUpdater;");
  }

  private String shapeOf(AbstractInsnNode maker) {
    if (maker instanceof TypeInsnNode made && made.getOpcode() == NEW) {
      return made.desc.replace('/', '.');
    }
    if (maker instanceof InvokeDynamicInsnNode site) {
      boolean isLambda = site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory");
      return isLambda ? flow.holder.getName() + "$$Lambda*" : "";
    }
    int length = lengthOf(maker);
    return length < 0 ? "" : "[" + length;
  }

  /** Of the array that an instruction makes, or -1. */
  private int lengthOf(@Nullable AbstractInsnNode maker) {
    if (maker instanceof MethodInsnNode call) {
      if (call.desc.equals("()[L" + call.owner + ";")
          && (call.name.equals("values") || call.name.equals("$values"))) {
        return constantsIn(provenance.resolve(flow.holder, call.owner));
      }
      return call.owner.equals("java/lang/String")
              && call.name.equals("toCharArray")
              && flow.soleSourceOf(call, 0) instanceof LdcInsnNode load
              && load.cst instanceof String text
          ? text.length()
          : -1;
    }
    return maker != null && (maker.getOpcode() == NEWARRAY || maker.getOpcode() == ANEWARRAY)
        ? numberOf(flow.soleSourceOf(maker, 0))
        : -1;
  }

  private int numberOf(@Nullable AbstractInsnNode maker) {
    return maker != null && maker.getOpcode() == ARRAYLENGTH
        ? lengthOf(flow.soleSourceOf(maker, 0))
        : Flow.countOf(maker);
  }

  private int constantsIn(@Nullable Class<?> type) {
    if (type == null || type.getSuperclass() != Enum.class) {
      return -1;
    }
    int count = 0;
    for (Member field : provenance.loaded(type).fields()) {
      count += field.is(ACC_ENUM) ? 1 : 0;
    }
    return count;
  }
}
