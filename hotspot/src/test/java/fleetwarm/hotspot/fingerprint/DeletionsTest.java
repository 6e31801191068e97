package fleetwarm.hotspot.fingerprint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.net.URL;
import java.net.URLClassLoader;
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

  @Test
  void classGivenToAJdkLoader_changesNothing_unlikeOneThatItRead() throws Exception {
    Files.createDirectory(folder.resolve("classes"));
    Files.write(folder.resolve("classes/Fee.class"), emptyClass("Fee"));
    startNow();
    try (var jdks = new URLClassLoader(new URL[] {folder.resolve("classes").toUri().toURL()})) {
      MethodHandles.privateLookupIn(jdks.loadClass("Fee"), MethodHandles.lookup())
          .defineClass(emptyClass("FeeAccess"));
      write("classes/service.log", "started");
      assertThat(launched("-Djava.class.path=DIR/classes").changedFile()).isNull();

      Files.delete(folder.resolve("classes/Fee.class"));
      assertThat(launched("-Djava.class.path=DIR/classes").changedFile()).hasName("Fee.class");
    }
  }

  @Test
  void newLinkToAFolderWithoutCode_changesTheBuild_asTheOldOneMayHaveHadSome() throws Exception {
    jar("app.jar", "META-INF/MANIFEST.MF", "Class-Path: conf/\n", "Main.class", "one");
    write("next/shop.properties", "fee=2");
    startNow();
    Files.createSymbolicLink(folder.resolve("conf"), folder.resolve("next"));
    assertThat(launched("-Djava.class.path=DIR/app.jar").changedFile()).hasName("conf");
  }

  private static byte[] emptyClass(String name) {
    return ClassFile.of().build(ClassDesc.of(name), empty -> {});
  }

  private final class Loader extends ClassLoader {
    void define(String name, String location) throws IOException {
      byte[] bytes = emptyClass(name);
      var source = new CodeSource(folder.resolve(location).toUri().toURL(), new CodeSigner[0]);
      defineClass(name, bytes, 0, bytes.length, new ProtectionDomain(source, null));
    }
  }
}
