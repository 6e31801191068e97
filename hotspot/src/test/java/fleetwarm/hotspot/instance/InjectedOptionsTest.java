package fleetwarm.hotspot.instance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InjectedOptionsTest {
  @Test
  void complete_quoteWithinAValue_stays() {
    assertThat(InjectedOptions.complete("--counter=a{b=\"/\"} --name it's", "", ""))
        .isEqualTo("--counter=a{b=\"/\"};--name;it's");
  }

  @Test
  void complete_quotedValue_isOneEncodedWord() {
    assertThat(InjectedOptions.complete(" --while 'a; \"5%\"'\t--name='' ", "--cohort=b", ""))
        .isEqualTo("--while;a%3B \"5%25\";--name=;--cohort=b");
  }

  @Test
  void complete_noVariable_keepsTheText() {
    assertThat(InjectedOptions.complete("", "", "")).isEmpty();
    assertThat(InjectedOptions.complete("", "--seed", "-javaagent:agent.jar=--seed\0"))
        .isEqualTo("--seed");
  }

  @Test
  void complete_seedFromAnyVariable_isInherited() {
    assertThat(InjectedOptions.complete("--seed", "", "")).isEqualTo("--seed;--inherited");
    assertThat(InjectedOptions.complete("", "--seed", "java\0")).isEqualTo("--inherited;--seed");
  }
}
