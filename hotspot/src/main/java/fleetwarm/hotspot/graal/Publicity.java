package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import jdk.graal.compiler.bytecode.BytecodeLookupSwitch;
import jdk.graal.compiler.bytecode.BytecodeStream;
import jdk.graal.compiler.bytecode.BytecodeSwitch;
import jdk.graal.compiler.bytecode.BytecodeTableSwitch;
import jdk.graal.compiler.bytecode.Bytecodes;
import jdk.vm.ci.meta.JavaField;
import jdk.vm.ci.meta.JavaMethod;
import jdk.vm.ci.meta.ResolvedJavaField;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.Signature;

/**
 * Tells which statics are sure to hold nothing from outside the build. Such a value is computed by
 * its class's initializer from literals, the layout of objects, and other such statics. Which way a
 * branch went is not counted.
 */
final class Publicity {
  private static final int MAX_DEPTH = 6;

  /** The caches of boxes differ only by a flag of the VM. */
  private static final Pattern BOX_CACHE = Pattern.compile("java\\.lang\\.(\\w+)\\$\\1Cache");

  private static final Pattern LAYOUT_QUESTION =
      Pattern.compile(
          "(jdk\\.internal|sun)\\.misc\\.Unsafe\\.(getUnsafe|objectFieldOffset|arrayBaseOffset|arrayIndexScale|addressSize)|java\\.lang\\.Class\\.getDeclaredField");

  private final List<Pattern> declaredPublic;
  private final Map<ResolvedJavaField, Boolean> known = new ConcurrentHashMap<>();

  /** The operator's patterns name classes, or statics as {@code CLASS.FIELD}; * is a wildcard. */
  Publicity(List<String> patterns) {
    declaredPublic =
        patterns.stream()
            .map(glob -> Pattern.compile(Pattern.quote(glob).replace("*", "\\E.*\\Q")))
            .toList();
  }

  boolean isPublic(ResolvedJavaField field) {
    return isPublic(field, 0);
  }

  private boolean isPublic(ResolvedJavaField field, int depth) {
    Boolean verdict = known.get(field);
    if (verdict == null) {
      String holder = field.getDeclaringClass().toJavaName();
      verdict =
          declaredPublic.stream()
                  .anyMatch(
                      named ->
                          named.matcher(holder).matches()
                              || named.matcher(holder + "." + field.getName()).matches())
              || BOX_CACHE.matcher(holder).matches()
              || isEnumTable(field)
              || (field.isFinal() && isComputedOpenly(field, depth));
      known.put(field, verdict);
    }
    return verdict;
  }

  /** The tables that javac adds for an enum, and for a switch over one. */
  static boolean isEnumTable(ResolvedJavaField field) {
    return field.isSynthetic()
        && field.isFinal()
        && (field.getName().equals("$VALUES") || field.getName().startsWith("$SwitchMap$"));
  }

  private boolean isComputedOpenly(ResolvedJavaField field, int depth) {
    ResolvedJavaMethod initializer = field.getDeclaringClass().getClassInitializer();
    if (initializer == null || depth > MAX_DEPTH) {
      return false;
    }
    // A local is open if every store to it is, which a later store may yet deny.
    Map<Integer, Boolean> locals = new HashMap<>();
    while (true) {
      Map<Integer, Boolean> before = Map.copyOf(locals);
      boolean open = isStoredOpenly(field, initializer, locals, depth);
      if (!open || locals.equals(before)) {
        return open;
      }
    }
  }

  private boolean isStoredOpenly(
      ResolvedJavaField field,
      ResolvedJavaMethod initializer,
      Map<Integer, Boolean> locals,
      int depth) {
    Set<Integer> joins = joinsOf(initializer);
    Map<Integer, Integer> heights = new HashMap<>();
    Arrays.stream(initializer.getExceptionHandlers())
        .forEach(handler -> heights.put(handler.getHandlerBCI(), 1));
    boolean stored = false;
    boolean open = true;
    int height = 0;
    // A statement is open if all of its instructions are, and it began with nothing on the stack.
    for (BytecodeStream code = new BytecodeStream(initializer.getCode());
        code.currentBC() != Bytecodes.END;
        code.next()) {
      int opcode = code.currentBC();
      if (joins.contains(code.currentBCI())) {
        height = heights.getOrDefault(code.currentBCI(), height);
        open = height == 0;
      }
      height += stackEffect(initializer, code);
      for (int target : targetsOf(code)) {
        heights.put(target, height);
      }
      if (opcode == Bytecodes.PUTSTATIC && field.equals(fieldAt(initializer, code))) {
        if (!open || height != 0) {
          return false;
        }
        stored = true;
      } else if (isLocalAccess(opcode, Bytecodes.ISTORE, Bytecodes.ISTORE_0)) {
        locals.merge(local(code, Bytecodes.ISTORE_0), open && height == 0, Boolean::logicalAnd);
      } else if (isLocalAccess(opcode, Bytecodes.ILOAD, Bytecodes.ILOAD_0)) {
        open &= locals.getOrDefault(local(code, Bytecodes.ILOAD_0), false);
      } else {
        open &= height > 0 && isOpen(initializer, code, depth);
      }
      if (height <= 0) {
        open = height == 0 && endsStatement(opcode);
      }
    }
    return stored;
  }

  private static boolean endsStatement(int opcode) {
    return opcode == Bytecodes.PUTSTATIC
        || Bytecodes.isInvoke(opcode)
        || Bytecodes.isBranch(opcode)
        || opcode == Bytecodes.POP
        || (opcode >= Bytecodes.ISTORE && opcode <= Bytecodes.SASTORE);
  }

  /** Tells whether an instruction gives only what follows from its operands and the build. */
  private boolean isOpen(ResolvedJavaMethod method, BytecodeStream code, int depth) {
    int opcode = code.currentBC();
    return switch (opcode) {
      case Bytecodes.GETSTATIC ->
          fieldAt(method, code) instanceof ResolvedJavaField read
              && (read.getType().getName().endsWith("/misc/Unsafe;")
                  || (read.getJavaKind().isPrimitive() && isPublic(read, depth + 1)));
      case Bytecodes.INVOKESTATIC, Bytecodes.INVOKEVIRTUAL, Bytecodes.INVOKESPECIAL ->
          calleeAt(method, code) instanceof ResolvedJavaMethod callee && isOpen(callee, depth + 1);
      case Bytecodes.LDC, Bytecodes.LDC_W, Bytecodes.LDC2_W ->
          method.getConstantPool().lookupBootstrapMethodInvocation(code.readCPI(), -1) == null;
      case Bytecodes.GETFIELD, Bytecodes.INVOKEINTERFACE, Bytecodes.INVOKEDYNAMIC -> false;
      // Any other statement may have filled an array.
      default -> opcode < Bytecodes.IALOAD || opcode > Bytecodes.SALOAD;
    };
  }

  private boolean isOpen(ResolvedJavaMethod callee, int depth) {
    if (LAYOUT_QUESTION.matcher(callee.format("%H.%n")).matches()
        || (callee.isConstructor()
            && Throwable.class.isAssignableFrom(Vm.mirrorOf(callee.getDeclaringClass())))) {
      return true;
    }
    if (!callee.isStatic()
        || callee.getCode() == null
        || callee.getExceptionHandlers().length > 0
        || depth > MAX_DEPTH) {
      return false;
    }
    for (BytecodeStream code = new BytecodeStream(callee.getCode());
        code.currentBC() != Bytecodes.END;
        code.next()) {
      if (!isOpen(callee, code, depth)) {
        return false;
      }
    }
    return true;
  }

  private static Set<Integer> joinsOf(ResolvedJavaMethod method) {
    Set<Integer> joins = new HashSet<>();
    Arrays.stream(method.getExceptionHandlers())
        .forEach(handler -> joins.add(handler.getHandlerBCI()));
    for (BytecodeStream code = new BytecodeStream(method.getCode());
        code.currentBC() != Bytecodes.END;
        code.next()) {
      joins.addAll(targetsOf(code));
    }
    return joins;
  }

  /** Where an instruction may jump to. */
  private static List<Integer> targetsOf(BytecodeStream code) {
    int opcode = code.currentBC();
    if (opcode != Bytecodes.TABLESWITCH && opcode != Bytecodes.LOOKUPSWITCH) {
      return Bytecodes.isBranch(opcode) ? List.of(code.readBranchDest()) : List.of();
    }
    BytecodeSwitch cases =
        opcode == Bytecodes.TABLESWITCH
            ? new BytecodeTableSwitch(code, code.currentBCI())
            : new BytecodeLookupSwitch(code, code.currentBCI());
    return IntStream.rangeClosed(0, cases.numberOfCases())
        .mapToObj(i -> i < cases.numberOfCases() ? cases.targetAt(i) : cases.defaultTarget())
        .toList();
  }

  private static int stackEffect(ResolvedJavaMethod method, BytecodeStream code) {
    int opcode = code.currentBC();
    if (Bytecodes.isInvoke(opcode)) {
      Signature signature = calleeAt(method, code).getSignature();
      int effect =
          signature.getReturnKind().getSlotCount()
              - (opcode == Bytecodes.INVOKESTATIC || opcode == Bytecodes.INVOKEDYNAMIC ? 0 : 1);
      for (int i = 0; i < signature.getParameterCount(false); i++) {
        effect -= signature.getParameterKind(i).getSlotCount();
      }
      return effect;
    }
    return switch (opcode) {
      case Bytecodes.GETSTATIC -> fieldAt(method, code).getJavaKind().getSlotCount();
      case Bytecodes.PUTSTATIC -> -fieldAt(method, code).getJavaKind().getSlotCount();
      case Bytecodes.GETFIELD -> fieldAt(method, code).getJavaKind().getSlotCount() - 1;
      case Bytecodes.PUTFIELD -> -fieldAt(method, code).getJavaKind().getSlotCount() - 1;
      case Bytecodes.MULTIANEWARRAY -> 1 - code.readUByte(code.currentBCI() + 3);
      default -> Bytecodes.stackEffectOf(opcode);
    };
  }

  private static boolean isLocalAccess(int opcode, int general, int numbered) {
    return opcode >= general && opcode < numbered + 20;
  }

  private static int local(BytecodeStream code, int numbered) {
    return code.currentBC() < numbered ? code.readLocalIndex() : (code.currentBC() - numbered) % 4;
  }

  static JavaField fieldAt(ResolvedJavaMethod method, BytecodeStream code) {
    return method.getConstantPool().lookupField(code.readCPI(), method, code.currentBC());
  }

  private static JavaMethod calleeAt(ResolvedJavaMethod method, BytecodeStream code) {
    int opcode = code.currentBC();
    return method
        .getConstantPool()
        .lookupMethod(opcode == Bytecodes.INVOKEDYNAMIC ? code.readCPI4() : code.readCPI(), opcode);
  }
}
