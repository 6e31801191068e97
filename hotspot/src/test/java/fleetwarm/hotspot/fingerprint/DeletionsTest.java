package fleetwarm.hotspot.fingerprint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import org.junit.jupiter.api.Test;

class DeletionsTest extends Builds {
  private final Loader loader = new Loader();

  @Test
  void loadedClassThatHasGoneWithItsPackage_changesTheBuild() throws Exception {
    write("classes/shop/Fee.class", "one");
    startNow();
    loader.define("shop.Fee", "classes");

    Files.delete(folder.resolve("classes/shop/Fee.class"));
    Files.delete(folder.resolve("classes/shop"));

    assertThat(launched("-Djava.class.path=DIR/classes").changedFile()).hasName("Fee.class");
  }

  @Test
  void loadedJarThatHasGone_changesTheBuild_unlessItIsDeclared() throws Exception {
    jar("lib/fees.jar", "shop/Fee.class", "one");
    jar("app.jar", "META-INF/MANIFEST.MF", "Class-Path: lib/fees.jar\n", "Main.class", "two");
    startNow();
    loader.define("shop.Fee", "lib/fees.jar");

    Files.delete(folder.resolve("lib/fees.jar"));

    assertThat(launched("--code=DIR/lib").changedFile()).hasName("fees.jar");
    assertThat(launched("-Djava.class.path=DIR/app.jar").changedFile()).hasName("fees.jar");
    assertThat(launched("--code=DIR/lib", "--not-code=DIR/lib/fees.jar").changedFile()).isNull();
  }

  @Test
  void logsAndGeneratedClasses_changeNothing() throws Exception {
    write("classes/Fee.class", "one");
    startNow();
    loader.define("Fee", "classes");
    loader.define("Fee$$Enhanced", "classes");

    write("classes/service.log", "started");

    assertThat(launched("-Djava.class.path=DIR/classes").changedFile()).isNull();
  }

  private final class Loader extends ClassLoader {
    void define(String name, String location) throws IOException {
      byte[] bytes = ClassFile.of().build(ClassDesc.of(name), empty -> {});
      var source = new CodeSource(folder.resolve(location).toUri().toURL(), new CodeSigner[0]);
      defineClass(name, bytes, 0, bytes.length, new ProtectionDomain(source, null));
    }
  }
}
