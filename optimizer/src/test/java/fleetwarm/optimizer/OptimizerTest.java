package fleetwarm.optimizer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Claim;
import fleetwarm.codec.ByteReader;
import fleetwarm.runtime.ClassSource;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.PublicNames;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodePrinter;
import fleetwarm.runtime.code.CodeReader;
import fleetwarm.runtime.code.CodeWriter;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OptimizerTest {
  private static final Bets FULL_PROFILE = new Bets(true, true, false);
  private static final String TARIFF = "fleetwarm/optimizer/Tariff";

  @ParameterizedTest
  @CsvSource({
    "fee, (J)J",
    "charge, (L" + TARIFF + "$Rule;J)J",
    "sum, ([I)I",
    "audited, (I)I",
    "band, ([II)I"
  })
  void compile_matchesGoldenText(String name, String descriptor) {
    Modules modules = profiledProcess();
    String text = text(compile(new Optimizer(modules), modules, name, descriptor));
    assertThat(text).isEqualTo(new String(resource("golden/" + name + ".txt"), UTF_8));
  }

  @Test
  void compile_equalProcesses_giveEqualBytes() {
    Modules one = profiledProcess();
    Modules other = profiledProcess();
    String descriptor = "(Ljava/lang/String;)Ljava/lang/String;";
    Optimizer.Result first = compile(new Optimizer(one), one, "handle", descriptor);
    Optimizer.Result second = compile(new Optimizer(other), other, "handle", descriptor);
    assertThat(CodeWriter.write(first.code())).isEqualTo(CodeWriter.write(second.code()));
    assertThat(first.claims().claims()).isNotEmpty().isEqualTo(second.claims().claims());
  }

  @Test
  void compile_givenSetting_isReadAndNotClaimed() {
    Modules modules = profiledProcess(Map.of("rate", "3"), PublicNames.NONE);
    assertThat(text(compile(new Optimizer(modules), modules, "fee", "(J)J")))
        .contains("get_static p1, Tariff$Settings.RATE")
        .doesNotContain("RATE is")
        .contains("FLAT is 20");
  }

  @ParameterizedTest
  @CsvSource({
    "rate, true",
    "r*t*, true",
    "*, true",
    "fleetwarm.optimizer.Tariff$Settings, true",
    "fleetwarm.optimizer.Tariff$Settings.R*, true",
    "rat, false",
    "*x*, false",
    "fleetwarm.*, false",
    "fleetwarm.optimizer.Tariff, false",
    "fleetwarm.optimizer.Tariff$Settings.FLAT, false"
  })
  void compile_givenSetting_isFoldedOnlyIfCalledPublic(String pattern, boolean folded) {
    Modules modules = profiledProcess(Map.of("rate", "3"), new PublicNames(List.of(pattern)));
    String text = text(compile(new Optimizer(modules), modules, "fee", "(J)J"));
    assertThat(text.contains("RATE is 3")).as(text).isEqualTo(folded);
  }

  @Test
  void compile_withoutBetsOnStability_claimsOnlyWhatCannotChange() {
    Modules modules = profiledProcess();
    Routine fee = modules.require(TARIFF).declaredRoutine("fee", "(J)J");
    String text =
        text(new Optimizer(modules).compile(fee, Code.CALL_ENTRY, new Bets(true, false, false)));
    assertThat(text).contains("RATE is 3").doesNotContain("has not been written", "exit");
  }

  @Test
  void compile_bettingOnFewRuns_claimsNothingForAWayThatTheyNeverTook() {
    Modules modules = profiledProcess();
    Routine audited = modules.require(TARIFF).declaredRoutine("audited", "(I)I");
    int[] instructions = audited.body().instructions;
    for (int pc = 0; pc < instructions.length; pc++) {
      if (Body.isBranch(Body.opcode(instructions[pc]))) {
        audited.body().setBranchCounts(pc, (char) 0, (char) 2);
      }
    }
    Optimizer optimizer = new Optimizer(modules);

    assertThat(text(optimizer.compile(audited, Code.CALL_ENTRY, FULL_PROFILE)))
        .contains("Audit is initialized");
    assertThat(text(optimizer.compile(audited, Code.CALL_ENTRY, new Bets(true, true, true))))
        .contains("Audit.count")
        .doesNotContain("Audit is initialized", "exit");
  }

  private static Optimizer.Result compile(
      Optimizer optimizer, Modules modules, String name, String descriptor) {
    return optimizer.compile(
        modules.require(TARIFF).declaredRoutine(name, descriptor), Code.CALL_ENTRY, FULL_PROFILE);
  }

  /** Prints the code as a receiver would decode it, and then its claims. */
  private static String text(Optimizer.Result result) {
    Code decoded = CodeReader.read(new ByteReader(CodeWriter.write(result.code())));
    StringBuilder text = new StringBuilder(CodePrinter.print(decoded));
    result.claims().claims().stream()
        .map(Claim::describe)
        .sorted()
        .forEach(claim -> text.append("claim: ").append(claim).append('\n'));
    return text.toString().replaceAll("fleetwarm.optimizer.", "");
  }

  private static Modules profiledProcess() {
    return profiledProcess(Map.of(), PublicNames.NONE);
  }

  private static Modules profiledProcess(Map<String, String> settings, PublicNames names) {
    ClassSource source =
        new ClassSource() {
          @Override
          public byte[] buildClass(String internalName) {
            return resource(internalName + ".class");
          }

          @Override
          public byte[] pluginClass(String internalName) {
            return null;
          }
        };
    Guest guest = new Guest(source, new Host(settings, Map.of(), System.out, System.err, names));
    assertThat(guest.service(TARIFF).handle("")).isEqualTo(Tariff.handle(""));
    return guest.machine().modules;
  }

  private static byte[] resource(String name) {
    try (InputStream in = OptimizerTest.class.getClassLoader().getResourceAsStream(name)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
