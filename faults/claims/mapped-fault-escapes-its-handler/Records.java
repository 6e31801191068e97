import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads a mapped file, and expects that it may be cut short. With "cut" it is. */
public class Records {
  public static void main(String[] args) throws IOException {
    Path path = Files.write(Path.of("records"), new byte[16384]);
    FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    ByteBuffer mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
    for (int i = Integer.parseInt(args[0]); i > 0; i--) read(mapped, offset(i & 1023));
    // These calls come last, so read has had its chance once this has cached code.
    for (int i = Integer.parseInt(args[0]); i > 0; i--) peek(mapped, i & 4095);
    System.in.readAllBytes();
    if (args[1].equals("cut")) file.truncate(0);
    System.out.println(read(mapped, offset(2048)));
  }

  /** It reads no memory, so it gets cached code. */
  static int offset(int record) {
    return record * Integer.BYTES;
  }

  static int peek(ByteBuffer mapped, int at) {
    return mapped.getInt(at);
  }

  static int read(ByteBuffer mapped, int at) {
    try {
      return mapped.getInt(at);
    } catch (InternalError fileIsShorter) {
      return -1;
    }
  }
}
