package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @ParameterizedTest
  @CsvSource({
    "a.eu, a, .eu",
    "a.cache.eu, a.cache, .eu",
    "cache.cache.svc, cache-0.cache, .cache.svc",
    "cache.eu, a.eu, ''",
    "1.1.1.1, 2.1.1.1, ''"
  })
  void domainAddedTo_aNodesOwnName_isWhatCompletesIt(String given, String own, String domain) {
    assertThat(new Address(given, 1).domainAddedTo(new Address(own, 1))).isEqualTo(domain);
  }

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
