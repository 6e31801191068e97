package fleetwarm.lab.fuzz.jvm;

import fleetwarm.lab.fuzz.jvm.host.Weaver;
import fleetwarm.lab.stock.Jdk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * What the {@link Weaver} of one process does to the JDK. A woven method adds 1 to a parameter that
 * has a number which only the programs pass. A marked class has one more interface.
 */
record Weaving(long seed) {
  private static final int ODD_NUMBER = 0x7EA51DE5;
  private static final int ODD_SIZE = 77_003;
  private static final int LAST_STEP = 12;

  /** Of each class, the starts of the names and descriptors of the methods to weave. */
  private static final Map<String, List<String>> WOVEN =
      new TreeMap<>(
          Map.of(
              "java/lang/Math",
              List.of("abs(I)", "max(II)", "min(II)", "addExact(II)", "floorMod(II)"),
              "java/lang/Integer",
              List.of("bitCount(I)", "reverseBytes(I)", "numberOfTrailingZeros(I)", "toString(I)"),
              "java/lang/AbstractStringBuilder",
              List.of("append(I)"),
              "java/lang/reflect/Array",
              List.of("newInstance(Ljava/lang/Class;I)")));

  private static final List<String> MARKED = List.of("java/time/Period", "java/time/Year");

  /**
   * The methods whose own compiled code would be an intrinsic, as patterns of compiler commands.
   */
  static final List<String> INTRINSICS =
      List.of("java.lang.Math::*", "java.lang.Integer::*", "java.util.Arrays::copyOf*");

  /** The agent's option. */
  String marked() {
    Random random = new Random(seed);
    return MARKED.stream().filter(name -> random.nextInt(3) == 0).collect(Collectors.joining(","));
  }

  /** The step of the script at which each class is redefined, if it is. */
  Map<String, Integer> steps() {
    Random random = new Random(~seed);
    Map<String, Integer> steps = new TreeMap<>();
    for (String name : WOVEN.keySet()) {
      if (random.nextBoolean()) {
        steps.put(name, random.nextBoolean() ? 0 : random.nextInt(LAST_STEP));
      }
    }
    return steps;
  }

  /** The agent's class files, by their names in its jar. */
  static Map<String, byte[]> classes(Jdk jdk) throws IOException {
    Map<String, byte[]> classes = new TreeMap<>();
    Map<String, String> home = Map.of("java.home", jdk.home().toString());
    try (FileSystem image = FileSystems.newFileSystem(URI.create("jrt:/"), home)) {
      for (var names : List.of(WOVEN.keySet(), MARKED)) {
        for (String name : names) {
          var original =
              new ClassReader(
                  Files.readAllBytes(image.getPath("/modules/java.base", name + ".class")));
          ClassWriter writer = new ClassWriter(original, ClassWriter.COMPUTE_MAXS);
          original.accept(new Changes(writer, WOVEN.getOrDefault(name, List.of())), 0);
          classes.put(Weaver.FOLDER + name, writer.toByteArray());
        }
      }
    }
    return classes;
  }

  private static final class Changes extends ClassVisitor {
    private final List<String> methods;

    Changes(ClassVisitor next, List<String> methods) {
      super(Opcodes.ASM9, next);
      this.methods = methods;
    }

    @Override
    public void visit(
        int version, int access, String name, String signature, String parent, String[] faces) {
      String[] all = faces;
      if (MARKED.contains(name)) {
        all = Arrays.copyOf(faces, faces.length + 1);
        all[faces.length] = "java/util/EventListener";
      }
      super.visit(version, access, name, signature, parent, all);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] thrown) {
      MethodVisitor next = super.visitMethod(access, name, descriptor, signature, thrown);
      if (methods.stream().noneMatch((name + descriptor)::startsWith)) {
        return next;
      }
      boolean isSize = descriptor.startsWith("(L");
      int slot = isSize || (access & Opcodes.ACC_STATIC) == 0 ? 1 : 0;
      return new MethodVisitor(Opcodes.ASM9, next) {
        @Override
        public void visitCode() {
          Label usual = new Label();
          super.visitCode();
          super.visitVarInsn(Opcodes.ILOAD, slot);
          super.visitLdcInsn(isSize ? ODD_SIZE : ODD_NUMBER);
          super.visitJumpInsn(Opcodes.IF_ICMPNE, usual);
          super.visitIincInsn(slot, 1);
          super.visitLabel(usual);
          super.visitFrame(Opcodes.F_SAME, 0, null, 0, null);
          super.visitInsn(Opcodes.NOP);
        }
      };
    }
  }
}
