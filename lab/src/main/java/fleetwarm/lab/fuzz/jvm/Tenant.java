package fleetwarm.lab.fuzz.jvm;

import fleetwarm.lab.fuzz.generator.Crowd;
import fleetwarm.lab.fuzz.generator.Generator;
import fleetwarm.lab.fuzz.generator.Helpers;
import fleetwarm.lab.fuzz.generator.Latecomers;
import fleetwarm.lab.fuzz.generator.Sketches;
import fleetwarm.lab.fuzz.generator.Upgrade;
import fleetwarm.lab.fuzz.jvm.host.Host;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.lab.fuzz.program.Scenario;
import fleetwarm.lab.fuzz.program.StockSystem;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/**
 * A generated service, moved into a package of its own so that it can share a JVM with others.
 *
 * @param name that package
 */
record Tenant(String name, Scenario scenario, Program program) {
  /** One method in so many starts with a call of {@link Jolts#perhaps}. */
  private static final int JOLTED = 3;

  /** As in source text. C2 copies a concatenation's pieces by their length and encoding. */
  private static final List<String> PIECES =
      List.of(":", ", id=", "\\u00e9\\0", "\\u20ac ", " and a piece that is longer ");

  static List<Tenant> of(long seed) {
    String name = Jolts.GUESTS + Long.toUnsignedString(seed);
    return List.of(
        of(name, withOtherPieces(Generator.scenario(seed), seed)),
        of(name + "u", Upgrade.scenario(seed)),
        of(name + "t", Crowd.scenario(seed)),
        of(name + "l", Latecomers.scenario(seed)),
        of(name + "h", Helpers.scenario(seed)),
        of(name + "p", Sketches.plugins(seed)),
        of(name + "c", Sketches.callers(seed)),
        of(name + "s", Sketches.strays(seed)));
  }

  boolean strays() {
    return name.endsWith("s");
  }

  private static Scenario withOtherPieces(Scenario usual, long seed) {
    String piece = PIECES.get(Math.floorMod(seed, PIECES.size()));
    String source = usual.source().replace(" + \":\" + ", " + \"" + piece + "\" + ");
    return new Scenario(source, usual.publisher(), usual.consumer());
  }

  /** A plural, for counts. */
  static String kindOf(String name) {
    return switch (name.charAt(name.length() - 1)) {
      case 'u' -> "upgrades";
      case 't' -> "crowds";
      case 'l' -> "latecomers";
      case 'h' -> "helpers";
      case 'p' -> "plugins";
      case 'c' -> "callers";
      case 's' -> "strays";
      default -> "services";
    };
  }

  private static Tenant of(String name, Scenario scenario) {
    return new Tenant(name, scenario, new Program(scenario.source()));
  }

  /** Takes and returns class files by internal name. */
  Map<String, byte[]> moved(Map<String, byte[]> classes) {
    Remapper mover =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String type) {
            return type.equals("java/lang/System")
                ? Type.getInternalName(StockSystem.class)
                : type.startsWith("java/") ? type : name + "/" + type;
          }
        };
    Map<String, byte[]> moved = new TreeMap<>();
    classes.forEach(
        (type, bytes) -> {
          ClassWriter writer = new ClassWriter(0);
          new ClassReader(bytes)
              .accept(new ClassRemapper(new Hooks(writer, mover.map(type)), mover), 0);
          moved.put(mover.map(type), writer.toByteArray());
        });
    return moved;
  }

  private static final class Hooks extends ClassVisitor {
    private final String type;

    Hooks(ClassVisitor next, String type) {
      super(Opcodes.ASM9, next);
      this.type = type;
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String method, String descriptor, String signature, String[] exceptions) {
      MethodVisitor next = super.visitMethod(access, method, descriptor, signature, exceptions);
      // These two run until the stack is full.
      boolean jolted =
          (type + method).hashCode() % JOLTED == 0 && !List.of("dive", "sink").contains(method);
      return new MethodVisitor(Opcodes.ASM9, next) {
        @Override
        public void visitCode() {
          super.visitCode();
          if (jolted) {
            String owner = Type.getInternalName(Jolts.class);
            super.visitMethodInsn(Opcodes.INVOKESTATIC, owner, "perhaps", "()V", false);
          }
        }

        @Override
        public void visitMethodInsn(
            int opcode, String owner, String callee, String shape, boolean onInterface) {
          boolean loads = owner.equals("java/lang/Class") && callee.equals("forName");
          super.visitMethodInsn(
              opcode, loads ? Type.getInternalName(Host.class) : owner, callee, shape, onInterface);
        }
      };
    }
  }
}
