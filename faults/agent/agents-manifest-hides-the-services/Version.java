import java.io.InputStream;
import java.util.jar.Manifest;

/** Reads its version from the first manifest on the class path. */
public class Version {
  public static void main(String[] args) throws Exception {
    try (InputStream in = Version.class.getResourceAsStream("/META-INF/MANIFEST.MF")) {
      System.out.println(new Manifest(in).getMainAttributes().getValue("Implementation-Version"));
    }
  }
}
