import java.io.*;
import java.nio.file.FileSystems;
import java.util.jar.JarFile;

/** Sets what the JDK reads when it opens its first jar, once the agent has been at work. */
public class Late {
  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = 0; i < Integer.parseInt(args[0]); i++) sum += mix(i) & 1;
    System.in.read();
    if (sum < 0) throw new AssertionError();
    System.setProperty("java.security.debug", "properties");
    System.setProperty("jdk.util.jar.version", "11");
    System.setProperty("jdk.jar.maxSignatureFileSize", "1");
    System.setProperty("jdk.util.zip.disableZip64ExtraFieldValidation", "true");
    System.setProperty("sun.nio.fs.chdirAllowed", "true");
    System.setProperty("jdk.traceVirtualThreadLocals", "true");

    var errors = new ByteArrayOutputStream();
    System.setErr(new PrintStream(errors));
    java.security.Security.getProperty("crypto.policy");
    System.out.println("security is logged: " + (errors.size() > 0));
    System.out.println("version of jars: " + JarFile.runtimeVersion().feature());
    try (var jar = new JarFile("other.jar")) {
      System.out.println("manifest: " + jar.getManifest().getMainAttributes().size());
    } catch (IOException e) {
      System.out.println("the manifest is too large");
    }
    show("java.util.zip.ZipFile", "DISABLE_ZIP64_EXTRA_VALIDATION", null);
    show(
        "sun.nio.fs.UnixFileSystem",
        "needToResolveAgainstDefaultDirectory",
        FileSystems.getDefault());
    show("java.lang.ThreadLocal", "TRACE_VTHREAD_LOCALS", null);

    System.out.println("agent: " + System.getProperty("fleetwarm.agent"));
    System.out.println(
        "manifest on a path: " + ClassLoader.getSystemResource("META-INF/MANIFEST.MF"));
  }

  static void show(String type, String name, Object holder) throws Exception {
    var field = Class.forName(type).getDeclaredField(name);
    field.setAccessible(true);
    System.out.println(name + ": " + field.get(holder));
  }
}
