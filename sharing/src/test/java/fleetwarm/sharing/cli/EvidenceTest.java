package fleetwarm.sharing.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvidenceTest {
  @ParameterizedTest
  @CsvSource({
    "--while=, --while is empty",
    "--while=true;--batch, only one",
    "--requests=0, above 0",
    "--requests=many, above 0",
    "--requests=5, needs --counter",
    "--counter=a:80, starts with http",
    "--requests=5;--counter=a:80, starts with http",
    "--run=a b, no space",
  })
  void checkForJava_badOptions_namesTheCause(String words, String cause) {
    assertThatThrownBy(() -> of(words)).hasMessageContaining(cause);
  }

  @Test
  void excludes_program_takesTheWholeLineWithOrWithoutItsFolder() throws Exception {
    assertThat(of("--program=shop.jar").excludes("/app/shop.jar")).isFalse();
    assertThat(of("--program=/app/shop.jar").excludes("/app/shop.jar")).isFalse();
    assertThat(of("--program=shop.jar,serve*").excludes("/app/shop.jar serve /etc/a")).isFalse();
    assertThat(of("--program=shop.jar").excludes("/app/shop.jar health")).isTrue();
    assertThat(of("--program=shop.jar").excludes("Probe /app/shop.jar")).isTrue();
  }

  @Test
  void begin_secretsInCommandAndArguments_keepsThemOutOfTheNote() throws Exception {
    Evidence evidence = of("--inherited;--while=load --token hunter2");

    assertThat(
            evidence
                .begin(new CacheOptions(), "/hunter2/shop.jar --password hunter2", 1)
                .note()
                .text())
        .contains("shop.jar/2")
        .doesNotContain("hunter2");
  }

  private static Evidence of(String words) throws UsageException {
    Evidence evidence = new Evidence();
    Arguments arguments = Arguments.ofAgent(words);
    for (String option = arguments.nextOption(); option != null; option = arguments.nextOption()) {
      assertThat(evidence.readForJava(option, arguments)).isTrue();
    }
    evidence.checkForJava();
    return evidence;
  }
}
