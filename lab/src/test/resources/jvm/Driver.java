import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;

/**
 * The main class of test guests. For each line "Class.method N" it calls that static method with 0
 * to N-1, and answers with one line: the last result, and a digest of all of them.
 */
public class Driver {
  /** A handle that is called more often gets code of its own, which would inline the method. */
  private static final int CALLS_OF_A_HANDLE = 100;

  public static void main(String[] arguments) throws Exception {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      int space = line.indexOf(' ');
      int dot = line.lastIndexOf('.', space);
      Class<?> holder = Class.forName(line.substring(0, dot));
      Method method = holder.getDeclaredMethod(line.substring(dot + 1, space), int.class);
      method.setAccessible(true);
      System.out.println(repeat(method, Integer.parseInt(line.substring(space + 1))));
    }
  }

  private static String repeat(Method method, int times) throws IllegalAccessException {
    String last = "";
    long digest = 0;
    MethodType type = MethodType.methodType(Object.class, int.class);
    MethodHandle handle = null;
    for (int i = 0; i < times; i++) {
      if (i % CALLS_OF_A_HANDLE == 0) {
        handle = MethodHandles.lookup().unreflect(method).asType(type);
      }
      try {
        last = String.valueOf((Object) handle.invokeExact(i));
      } catch (Throwable e) {
        last = e.toString();
      }
      digest = digest * 31 + last.hashCode();
    }
    return new StringBuilder(last.replace('\n', ' ')).append(" #").append(digest).toString();
  }
}
