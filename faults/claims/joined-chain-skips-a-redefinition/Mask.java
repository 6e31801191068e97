import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;

/** An agent watches what goes into builders, and masks one number. */
public class Mask {
  static Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  static String line(int pin) {
    return new StringBuilder().append("pin ").append(pin).toString();
  }

  static void mask() throws Exception {
    CodeTransform masking =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.iload(1)
                .loadConstant(4711)
                .ifThen(Opcode.IF_ICMPEQ, then -> then.iconst_0().istore(1));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    ClassFile files = ClassFile.of();
    byte[] original =
        Object.class.getResourceAsStream("AbstractStringBuilder.class").readAllBytes();
    byte[] changed =
        files.transformClass(
            files.parse(original),
            ClassTransform.transformingMethodBodies(
                method ->
                    method.methodName().equalsString("append")
                        && method.methodType().stringValue().startsWith("(I)"),
                masking));
    instrumentation.redefineClasses(
        new ClassDefinition(StringBuilder.class.getSuperclass(), changed));
  }

  /** Takes the number of calls, and when the agent acts: never, early or late. */
  public static void main(String[] args) throws Exception {
    if (args[1].equals("early")) {
      mask();
    }
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      line(i);
    }
    System.in.read();
    if (args[1].equals("late")) {
      mask();
    }
    System.out.println(line(4711));
  }
}
