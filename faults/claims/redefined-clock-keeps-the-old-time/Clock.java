import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;

/** An agent fixes the clock, as tools for tests do, by giving a native method a body. */
public class Clock {
  static Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  static boolean isOver(long deadline) {
    return System.currentTimeMillis() > deadline;
  }

  static void fixClock() throws Exception {
    ClassFile files = ClassFile.of();
    byte[] original = Object.class.getResourceAsStream("System.class").readAllBytes();
    byte[] changed =
        files.transformClass(
            files.parse(original),
            (type, element) -> {
              if (element instanceof MethodModel method
                  && method.methodName().equalsString("currentTimeMillis")) {
                int flags = method.flags().flagsMask() & ~ClassFile.ACC_NATIVE;
                type.withMethodBody(
                    method.methodName(),
                    method.methodType(),
                    flags,
                    code -> code.loadConstant(1000L).lreturn());
              } else {
                type.with(element);
              }
            });
    instrumentation.redefineClasses(new ClassDefinition(System.class, changed));
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      isOver(i % 2 == 0 ? 0 : Long.MAX_VALUE);
    }
    System.in.read();
    if (args.length > 1) {
      fixClock();
      System.out.println("the time is " + System.currentTimeMillis());
    }
    System.out.println("2000 is over: " + isOver(2000));
  }
}
