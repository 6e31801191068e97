import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Packs the service into one jar with so many other entries, as with a bundled SDK. */
public class Bundle {
  public static void main(String[] args) throws Exception {
    try (var jar = new ZipOutputStream(new BufferedOutputStream(new FileOutputStream(args[0])))) {
      jar.putNextEntry(new ZipEntry("Sums.class"));
      Files.copy(Path.of("classes/Sums.class"), jar);
      for (int i = 0; i < Integer.parseInt(args[1]); i++) {
        jar.putNextEntry(new ZipEntry("com/example/cloud/services/storage/model/Request" + i));
      }
    }
  }
}
