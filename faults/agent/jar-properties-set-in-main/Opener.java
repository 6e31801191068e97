import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;

public class Opener {
  public static void main(String[] args) throws Exception {
    System.setProperty("jdk.util.jar.enableMultiRelease", "false");
    try (var loader =
        new URLClassLoader(new URL[] {new File("plugin.jar").toURI().toURL()}, null)) {
      System.out.print(new String(loader.getResourceAsStream("which.txt").readAllBytes()));
    }
  }
}
