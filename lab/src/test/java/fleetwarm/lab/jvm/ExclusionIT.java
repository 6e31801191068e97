package fleetwarm.lab.jvm;

import static fleetwarm.lab.jvm.SeededShop.ORDER;
import static fleetwarm.lab.jvm.SeededShop.PRICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox.Result;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way to keep C2 off a method keeps cached code off it, also where it was inlined. */
class ExclusionIT {
  @RegisterExtension static final SeededShop shop = SeededShop.SHARED;

  @BeforeAll
  static void writeFiles() throws Exception {
    Files.writeString(shop.stage.box.path("commands"), "quiet\r\nexclude shop/Shop.price");
    Files.writeString(
        shop.stage.box.path("directives"), "[{match: \"shop/Shop$Tax.*\", c2: {Exclude: true}}]");
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(
      strings = {
        "-XX:CompileCommand=exclude,shop.Shop::price",
        "-XX:CompileCommand=exclude,*Tax::on",
        "-XX:CompileCommand=compileonly,shop.Shop::order -XX:CompileCommand=compileonly,*Item::*"
            + " -XX:CompileCommand=compileonly,j*::*",
        "-XX:CompileCommandFile=commands",
        "-XX:+UnlockDiagnosticVMOptions -XX:CompilerDirectivesFile=directives"
      })
  void option_keepsTheCodeOut(String flags) throws Exception {
    Guest guest = shop.with(flags.split(" ")).withFlags("-XX:+DisplayVMOutputToStderr");

    assertOnlyThePriceIsLeftOut(guest.instance());
  }

  @Test
  @Execution(CONCURRENT)
  void directiveAddedAtRunTime_keepsTheCodeOut() throws Exception {
    Jvm instance = shop.with().instance();
    instance.awaitCachedCode(ORDER);

    Result result =
        shop.stage.shell(
            "jcmd " + instance.running().process().pid() + " Compiler.directives_add directives");

    assertThat(result.out()).contains("1 compiler directives added");
    assertOnlyThePriceIsLeftOut(instance);
  }

  private static void assertOnlyThePriceIsLeftOut(Jvm instance) throws Exception {
    instance.awaitExplanation(PRICE, "keep C2 off it");
    instance.awaitCachedCode(ORDER);

    assertThat(instance.installsOf(PRICE)).isZero();
    assertThat(instance.call(PRICE, 2)).startsWith("21 ");
    assertThat(instance.end().status()).isZero();
  }
}
