package fleetwarm.lab.jvm;

import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;

/** One seed of {@code Shop}, for all test classes that register this. It is a modular jar. */
final class SeededShop implements BeforeAllCallback {
  static final SeededShop SHARED = new SeededShop();

  static final String JAR = "shop lib/shop 1.jar";
  static final String NAME = "shop-1";
  static final String ORDER = "shop.Shop.order";
  static final String PRICE = "shop.Shop.price";
  static final String REFUND = "shop.Shop.refund";
  static final String SIGN = "shop.Shop.sign";
  static final String STAMP = "shop.Shop.stamp";

  static final long CLOSED_NUMBER = 0x1234_5678_9ABC_DEF1L;
  static final String CLOSED_TEXT = "correct-horse-battery";
  static final long OPEN_NUMBER = 0x0FED_CBA9_8765_4321L;

  Stage stage;
  String fingerprint;

  @Override
  public synchronized void beforeAll(ExtensionContext context) throws Exception {
    if (fingerprint != null) {
      return;
    }
    stage = new Stage();
    context.getRoot().getStore(Namespace.GLOBAL).put(stage, stage);
    stage.javac(
        List.of("--release", "17", "-d", "shop"),
        List.of("module shop {}", source("Shop.java"), source("Driver.java")));
    Files.createDirectories(stage.box.path(JAR).getParent());
    stage.box.jar("shop", JAR, 0);
    fingerprint =
        with()
            .withOptions("--public", "shop.Shop$Open")
            .withVariable("CLOSED_NUMBER", "" + CLOSED_NUMBER)
            .withVariable("CLOSED_TEXT", CLOSED_TEXT)
            .withVariable("OPEN_NUMBER", "" + OPEN_NUMBER)
            .seed(ORDER, PRICE, REFUND, SIGN, STAMP)
            .fingerprint();
  }

  static String source(String name) throws Exception {
    return "package shop;\n" + Stage.source(name);
  }

  /** That is another build, with no name. */
  Guest asModule() {
    return stage.guest("-p", JAR, "-m", "shop/shop.Driver");
  }

  /** The seeder's release, with its code in this jar. */
  Guest from(String jar) {
    return stage.guest("-cp", jar, "shop.Driver").withOptions("--name", NAME);
  }

  /** With the seeder's collector and heap, unless the flags name others. */
  Guest with(String... flags) {
    boolean collects = Stream.of(flags).anyMatch(flag -> flag.matches("-XX:\\+Use\\w+GC"));
    Guest guest = from(JAR).withFlags(flags).withFlags("-Xmx8g");
    return collects ? guest : guest.withFlags("-XX:+UseG1GC");
  }
}
