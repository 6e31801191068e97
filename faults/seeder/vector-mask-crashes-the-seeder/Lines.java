import jdk.incubator.vector.ByteVector;

/** Counts line ends with the Vector API, as parsers do, or one byte at a time. */
public class Lines {
  static int withMasks(byte[] text) {
    int count = 0;
    for (int i = 0; i < text.length; i += 16) {
      count += ByteVector.fromArray(ByteVector.SPECIES_128, text, i).eq((byte) '\n').trueCount();
    }
    return count;
  }

  static int withBytes(byte[] text) {
    int count = 0;
    for (byte letter : text) count += letter == '\n' ? 1 : 0;
    return count;
  }

  public static void main(String[] args) throws InterruptedException {
    byte[] text = "a line of text.\n".repeat(64).getBytes();
    boolean masks = args[0].equals("masks");
    // Until the seeder is up.
    Thread.sleep(2000);
    long total = 0;
    for (int i = 0; i < 100_000; i++) total += masks ? withMasks(text) : withBytes(text);
    System.out.println(total + " lines");
  }
}
