import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Array;
import java.util.Arrays;

/** An agent makes room for one more element in each array of 77 that is made by reflection. */
public class Audit {
  static Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  /** The intrinsic for {@code copyOf} stands for its call of {@code Array.newInstance} too. */
  static int room(String[] names, int wanted) {
    return Arrays.copyOf(names, wanted).length;
  }

  static void weave() throws Exception {
    CodeTransform widening =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.iload(1).loadConstant(77).ifThen(Opcode.IF_ICMPEQ, then -> then.iinc(1, 1));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    ClassFile files = ClassFile.of();
    byte[] original = Array.class.getResourceAsStream("Array.class").readAllBytes();
    byte[] changed =
        files.transformClass(
            files.parse(original),
            ClassTransform.transformingMethodBodies(
                method ->
                    method.methodName().equalsString("newInstance")
                        && method.methodType().stringValue().contains(";I)"),
                widening));
    instrumentation.redefineClasses(new ClassDefinition(Array.class, changed));
  }

  /** Takes the number of calls, and when the agent acts: never, early or late. */
  public static void main(String[] args) throws Exception {
    if (args[1].equals("early")) {
      weave();
    }
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      room(args, i % 8 + 2);
    }
    System.in.read();
    if (args[1].equals("late")) {
      weave();
    }
    System.out.println("room for " + room(args, 77));
  }
}
