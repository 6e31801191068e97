package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.vm.ClassSum;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StraysTest extends Builds {
  @ParameterizedTest
  @CsvSource({
    "file:DIR/my%20lib/a.jar, my lib",
    "jar:file:DIR/my%20lib/a.jar!/, my lib",
    "jar:nested:DIR/my%20lib/a.jar/!BOOT-INF/lib/b.jar!/, my lib",
    "war:file:DIR/my%20lib/a.jar*/WEB-INF/classes/, my lib",
    "file:DIR/classes/, classes",
    "file://localhostDIR/classes/, classes",
    "file:DIR/src/main/Main.java, src",
    "file:DIR/rules.groovy, rules.groovy"
  })
  void classOutsideTheRoots_isAStrayUntilTheAdviceIsTaken(String url, String root)
      throws IOException {
    jar("my lib/a.jar", "shop/A$B.class", "one");
    write("classes/shop/A$B.class", "two");
    write("src/main/Main.java", "three");
    write("src/shop/A.java", "four");
    write("rules.groovy", "five");

    assertThat(advice(strays("--code=DIR/src/main"), url))
        .startsWith("add --code " + folder.resolve(root) + ",");
    for (String option : List.of("--code", "--plugin-path", "--not-code")) {
      assertThat(advice(strays(option + "=DIR/" + root), url)).isNull();
    }
  }

  @Test
  void copiesOfARootsCode_areNoStrays_untilTheyDiffer() throws IOException {
    jar("shop.war", "WEB-INF/classes/shop/A$B.class", "one", "WEB-INF/lib/a.jar", "two");
    Strays strays = strays("--code=DIR/shop.war");
    write("tmp/shop/A$B.class", "one");
    write("tmp/a.jar", "two");
    Files.copy(folder.resolve("shop.war"), folder.resolve("tmp/0.war"));
    List<String> copies = List.of("file:DIR/tmp/", "file:DIR/tmp/a.jar", "file:DIR/tmp/0.war");
    assertThat(copies).allSatisfy(url -> assertThat(advice(strays, url)).isNull());

    write("tmp/shop/A$B.class", "other");
    Files.delete(folder.resolve("tmp/a.jar"));
    assertThat(advice(strays, "file:DIR/tmp/a.jar")).isNull();
    jar("tmp/1.war", "WEB-INF/classes/shop/A$B.class", "other");

    assertThat(advice(strays, "file:DIR/tmp/")).isNotNull();
    assertThat(advice(strays, "file:DIR/tmp/1.war")).isNotNull();
  }

  @Test
  void jarThatIsGoneAtTheFirstLook_passesOnlyByARootsName() throws IOException {
    jar("shop.war", "WEB-INF/lib/a.jar", "one", "WEB-INF/lib/lib-b.jar", "two");
    Strays strays = strays("--code=DIR/shop.war");
    write("tmp/renamed.jar", "one");
    assertThat(advice(strays, "file:DIR/tmp/renamed.jar")).isNull();
    Files.delete(folder.resolve("tmp/renamed.jar"));

    assertThat(advice(strays, "file:DIR/tmp/renamed.jar")).isNull();
    assertThat(advice(strays, "file:DIR/tmp/lib-b.jar")).isNull();
    assertThat(advice(strays, "file:DIR/tmp/b.jar")).contains("no longer holds it");
  }

  @Test
  void goneJarWithANestedOnesName_passesOnlyForItsClasses() throws IOException {
    jar("fees.jar", "Fee.class", "the first fee is 1");
    try (var war = new ZipOutputStream(Files.newOutputStream(folder.resolve("shop.war")))) {
      war.putNextEntry(new ZipEntry("WEB-INF/lib/fees.jar"));
      Files.copy(folder.resolve("fees.jar"), war);
    }
    Files.delete(folder.resolve("fees.jar"));
    Strays strays = strays("--code=DIR/shop.war");
    assertThat(advice(strays, "file:DIR/shop.war")).isNull();
    Location gone = Location.of("file:" + folder.resolve("fees.jar"));

    assertThat(strays.adviceFor(gone, "Fee", ClassSum.of("the first fee is 1".getBytes(UTF_8))))
        .isNull();
    for (String other : List.of("the first fee is 2", "The first fee is 1")) {
      assertThat(strays.adviceFor(gone, "Fee", ClassSum.of(other.getBytes(UTF_8)))).isNotNull();
    }
  }

  @Test
  void jarWrittenIntoARootAfterItWasHashed_isAStray() throws Exception {
    jar("lib/a.jar", "A.class", "one");
    startNow();
    Strays strays = strays("--code=DIR/lib");

    jar("lib/b.jar", "B.class", "two");

    assertThat(advice(strays, "file:DIR/lib/a.jar")).isNull();
    assertThat(advice(strays, "file:DIR/lib/b.jar")).contains("/lib was written since the start");
  }

  @Test
  void unpackedArchive_isNamedInPlaceOfItsFolder() throws IOException {
    String war = jar("shop.war", "WEB-INF/classes/shop/A$B.class", "one");
    write("shop/WEB-INF/classes/shop/A$B.class", "one");

    assertThat(advice(strays(), "file:DIR/shop/WEB-INF/classes/")).startsWith("add --code " + war);
  }

  @Test
  void locationThatIsNoFile_mustBeDeclared() throws IOException {
    assertThat(advice(strays(), "file:DIR/groovy/script")).contains("script no longer holds it");
    assertThat(advice(strays("--not-code=DIR/groovy"), "file:DIR/groovy/script")).isNull();
    assertThat(advice(strays("--not-code=DIR/groovy"), "file:DIR/groovy/../a")).isNotNull();
  }

  private Strays strays(String... options) {
    return new Strays(launched(options).coverage());
  }

  private String advice(Strays strays, String url) {
    return strays.adviceFor(
        Location.of(url.replace("DIR", folder.toString())), "shop.A$B", ClassSum.UNKNOWN);
  }
}
