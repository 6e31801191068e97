package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @Test
  void parseList_spacesIpv6AndATrailingComma_areFine() {
    assertThat(Address.parseList("a.invalid:1, [::1]:65535,"))
        .containsExactly(new Address("a.invalid", 1), new Address("[::1]", 65535));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "7", ":1", "a:0", "a:65536", "::1:7", "http://a:1", "a\r\nb:1"})
  void parseList_notHostAndPort_saysWhatIsWanted(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parseList(text))
        .withMessageContaining("HOST:PORT");
  }
}
