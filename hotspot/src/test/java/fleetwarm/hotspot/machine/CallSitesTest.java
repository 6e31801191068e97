package fleetwarm.hotspot.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The functions lie in different source files, so every build has these calls. */
class CallSitesTest {
  private static final String CALLEE = "_ZN2os14javaTimeMillisEv";
  private static final String CALLER = "JVM_CurrentTimeMillis";
  private static final String NO_CALLER = "JVM_NanoTime";
  private static final String GONE = "_ZN7Inlined10everywhereEv";

  @Test
  void of_aCallerThatWasInlined_findsItsCallsInTheHost() {
    assertThat(CallSites.of(CALLEE + " " + GONE + " <" + CALLER))
        .isNotEmpty()
        .isEqualTo(CallSites.of(CALLEE + " " + CALLER));
  }

  @Test
  void of_aHostThatCallsTheCaller_addsNothing() {
    String hook = "_ZN5Mutex6unlockEv _ZN7Threads6removeE";
    assertThat(CallSites.of(hook + " <_ZN10JavaThread4exitE")).isEqualTo(CallSites.of(hook));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CALLER + " " + NO_CALLER,
        CALLER + " " + GONE,
        CALLER + " <" + NO_CALLER,
        CALLER + " <" + GONE,
        NO_CALLER + " <" + CALLER
      })
  void of_aFunctionThatCannotBeAccountedFor_refuses(String callers) {
    assertThatThrownBy(() -> CallSites.of(CALLEE + " " + callers))
        .isInstanceOf(UnsupportedJvm.class)
        .hasMessageNotContaining(CALLER);
  }
}
