import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Books amounts from a mapped file, and expects that it may be cut short. With "cut" it is. */
public class Ledger {
  static int booked;
  static long total;

  public static void main(String[] args) throws IOException {
    Path path = Files.write(Path.of("records"), new byte[16384]);
    FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    ByteBuffer mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
    for (int i = Integer.parseInt(args[0]); i > 0; i--) book(mapped, offset(i & 1023));
    System.in.readAllBytes();
    if (args[1].equals("cut")) file.truncate(0);
    String verdict = tryToBook(mapped, offset(2048));
    System.out.println(verdict + ": " + booked + " booked, in all " + total);
  }

  /** It reads no memory, so it gets cached code. */
  static int offset(int record) {
    return record * Integer.BYTES;
  }

  static String tryToBook(ByteBuffer mapped, int at) {
    try {
      book(mapped, at);
      return "accepted";
    } catch (InternalError fileIsShorter) {
      return "refused";
    }
  }

  static void book(ByteBuffer mapped, int at) {
    total += mapped.getInt(at);
    booked++;
  }
}
