import java.util.Collections;
import java.util.jar.JarFile;

/** Sets a property for jars, and then lists what the boot path has. */
public class Version {
  public static void main(String[] args) throws Exception {
    System.setProperty("jdk.util.jar.version", "11");
    System.out.println("version of jars: " + JarFile.runtimeVersion().feature());
    ClassLoader platform = ClassLoader.getPlatformClassLoader();
    System.out.println(Collections.list(platform.getResources("META-INF/MANIFEST.MF")));
  }
}
