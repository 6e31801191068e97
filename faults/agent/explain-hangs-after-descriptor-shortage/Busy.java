import java.io.*;
import java.util.*;

/**
 * With "fill", it uses all its file descriptors from a line of input until the next. It ends with
 * its input.
 */
public class Busy {
  public static void main(String[] args) throws Exception {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    List<InputStream> files = new ArrayList<>();
    in.readLine();
    try {
      while (args[0].equals("fill")) files.add(new FileInputStream("/dev/null"));
    } catch (FileNotFoundException tooMany) {
      // As under a burst of connections.
    }
    in.readLine();
    for (InputStream file : files) file.close();
    in.readLine();
  }
}
