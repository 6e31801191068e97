package fleetwarm.sharing.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentsTest {
  @Test
  void ofAgent_escapedBytes_areUtf8WithinOneWord() throws UsageException {
    Arguments arguments = Arguments.ofAgent("--name=a+b%3B%20%25%0a%F0%9F%98%80ü;--seed");

    assertThat(arguments.nextOption()).isEqualTo("--name");
    assertThat(arguments.value()).isEqualTo("a+b; %\n😀ü");
    assertThat(arguments.nextOption()).isEqualTo("--seed");
    assertThat(arguments.atEnd()).isTrue();
  }

  @Test
  void ofAgent_emptyText_hasNoWords() throws UsageException {
    assertThat(Arguments.ofAgent("").atEnd()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--name=5%", "--name=%4", "--name=%4g", "--name=%g4"})
  void ofAgent_lonePercentSign_isRefused(String text) {
    assertThatThrownBy(() -> Arguments.ofAgent(text)).hasMessageContaining("%25");
  }
}
