import java.util.Arrays;

/** Each method writes to an array, reads all of it, and writes to it again. */
public class Reuse {
  static int hashInts(int[] a, int x) {
    a[0] = x * 7;
    int hash = Arrays.hashCode(a);
    a[0] = x;
    return hash;
  }

  static int hashBytes(byte[] a, int x) {
    a[0] = (byte) (x * 7);
    int hash = Arrays.hashCode(a);
    a[0] = (byte) x;
    return hash;
  }

  static int hashChars(char[] a, int x) {
    a[0] = (char) (x * 7);
    int hash = Arrays.hashCode(a);
    a[0] = (char) x;
    return hash;
  }

  static int hashShorts(short[] a, int x) {
    a[0] = (short) (x * 7);
    int hash = Arrays.hashCode(a);
    a[0] = (short) x;
    return hash;
  }

  static boolean sameBytes(byte[] a, byte[] b) {
    a[0] = 0;
    boolean same = Arrays.equals(a, b);
    a[0] = 1;
    return same;
  }

  static boolean sameChars(char[] a, char[] b) {
    a[0] = 0;
    boolean same = Arrays.equals(a, b);
    a[0] = 1;
    return same;
  }

  static int copyOut(StringBuilder text, char[] out) {
    out[0] = 1;
    text.setCharAt(0, 'x');
    text.getChars(0, 100, out, 0);
    text.setCharAt(0, 'y');
    return out[0];
  }

  static final int[] ints = new int[100];
  static final short[] shorts = new short[100];
  static final byte[][] bytes = new byte[3][100];
  static final char[][] chars = new char[4][100];
  static final StringBuilder text = new StringBuilder("x".repeat(100));
  static final long[] sums = new long[7];

  static void note(int kind, int value) {
    sums[kind] = sums[kind] * 3 + value;
  }

  static void run(int rounds) {
    for (int i = 0; i < rounds; i++) {
      note(0, hashInts(ints, i));
      note(1, hashBytes(bytes[0], i));
      note(2, hashChars(chars[0], i));
      note(3, hashShorts(shorts, i));
      note(4, sameBytes(bytes[1], bytes[2]) ? 1 : 0);
      note(5, sameChars(chars[1], chars[2]) ? 1 : 0);
      note(6, copyOut(text, chars[3]));
    }
  }

  public static void main(String[] a) throws Exception {
    run(4);
    System.in.read();
    run(Integer.parseInt(a[0]));
    System.out.println(Arrays.toString(sums));
  }
}
