import java.io.*;
import java.net.*;

/**
 * For each line of its input, it calls the waves so many times. At "redeploy" it loads them anew.
 */
public class Host {
  public static void main(String[] a) throws Exception {
    URL[] jar = {new File("waves.jar").toURI().toURL()};
    var input = new BufferedReader(new InputStreamReader(System.in));
    var loader = new URLClassLoader("waves", jar, null);
    for (String line; (line = input.readLine()) != null; ) {
      if (line.equals("redeploy")) {
        loader.close();
        loader = new URLClassLoader("waves", jar, null);
        continue;
      }
      for (int wave = 1; wave <= 8; wave++) {
        var method = loader.loadClass("Waves").getDeclaredMethod("wave" + wave, int.class);
        method.setAccessible(true);
        for (int calls = Integer.parseInt(line); calls > 0; calls--) method.invoke(null, calls);
      }
    }
  }
}
