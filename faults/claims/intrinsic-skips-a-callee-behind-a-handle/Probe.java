import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Consumer;

/** The agent changes methods that intrinsics' bytecode reaches by a handle, or by an interface. */
public class Probe {
  static int digest(MessageDigest md5, byte[] text) {
    return md5.digest(text)[0];
  }

  static int least(int seed) {
    int[] numbers = new int[20];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = (i * seed * 31 + i * i) % 97;
    }
    Arrays.sort(numbers);
    return numbers[0];
  }

  static void weave() throws Exception {
    Consumer<CodeBuilder> shifting =
        code -> code.iload(2).loadConstant(56).ifThen(Opcode.IF_ICMPEQ, then -> then.iinc(2, 4));
    String handles = "java.lang.invoke.VarHandleByteArrayAsInts$ArrayHandle";
    Weaver.weave(Class.forName(handles), "get", "(", shifting);
    Consumer<CodeBuilder> marking = code -> code.aload(0).iload(1).iconst_m1().iastore();
    Weaver.weave(Class.forName("java.util.DualPivotQuicksort"), "insertionSort", "([I", marking);
  }

  /** Takes the number of calls, and when the agent acts: never or early. */
  public static void main(String[] args) throws Exception {
    // Beside an agent, entries wait for this class.
    Class.forName("java.util.DualPivotQuicksort$Sorter");
    MessageDigest md5 = MessageDigest.getInstance("MD5");
    byte[] text = {1, 2, 3};
    if (args[1].equals("early")) {
      weave();
    }
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      digest(md5, text);
      least(i & 1023);
    }
    System.in.read();
    System.out.println("digest " + digest(md5, text) + ", least " + least(5));
  }
}
