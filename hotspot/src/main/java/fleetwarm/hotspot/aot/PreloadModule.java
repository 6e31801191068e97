package fleetwarm.hotspot.aot;

import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;

/**
 * Writes {@link Preload} into a folder, as the module {@code preload}. The JVM would note a jar in
 * its cache, and demand that at each start.
 */
final class PreloadModule {
  private static final int JAVA_9 = 53;
  private static final int TEXT = 1;
  private static final int CLASS = 7;
  private static final int MODULE = 19;

  /** A class file's flag for a module, and that of a requirement which is implied. */
  private static final int IMPLIED = 0x8000;

  private PreloadModule() {}

  static File write(File folder) throws IOException {
    String entry = "/" + Preload.class.getName().replace('.', '/') + ".class";
    new File(folder, Preload.class.getPackageName().replace('.', '/')).mkdirs();
    try (InputStream in = Objects.requireNonNull(Preload.class.getResourceAsStream(entry));
        OutputStream out = new FileOutputStream(folder + entry);
        DataOutputStream info =
            new DataOutputStream(new FileOutputStream(new File(folder, "module-info.class")))) {
      in.transferTo(out);
      describe(info);
    }
    return folder;
  }

  /** What javac makes of {@code module preload {}}. JDK 21 has no library for that. */
  private static void describe(DataOutputStream out) throws IOException {
    out.writeInt(0xCAFEBABE);
    shorts(out, 0, JAVA_9, 8); // Four texts follow, and three names that refer to them.
    for (String text : List.of("module-info", "preload", "java.base", "Module")) {
      out.writeByte(TEXT);
      out.writeUTF(text);
    }
    out.write(new byte[] {CLASS, 0, 1, MODULE, 0, 2, MODULE, 0, 3});
    shorts(out, IMPLIED, 5, 0, 0, 0, 0); // It has no supertypes and no members.
    shorts(out, 1, 4, 0, 22); // Its one attribute has 22 bytes.
    shorts(out, 6, 0, 0); // The module's name.
    shorts(out, 1, 7, IMPLIED, 0); // It requires java.base.
    shorts(out, 0, 0, 0, 0); // It exports, opens, uses and provides nothing.
  }

  private static void shorts(DataOutputStream out, int... values) throws IOException {
    for (int value : values) {
      out.writeShort(value);
    }
  }
}
