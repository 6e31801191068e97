package fleetwarm.lab.fuzz;

import org.junit.jupiter.api.Test;

/** The ways in which "this module is initialized" is less simple than it sounds. */
class InitializationTrapsTest {
  @Test
  void statics_beingInitializedIsNotInitialized() {
    new Trap(
            """
            static class Rates {
              static { for (int i = 0; i < 25; i++) System.out.println("during " + rate()); }
              static final int RATE = Integer.parseInt("7");
            }
            static int rate() { return Rates.RATE; }
            static Object hot() { return rate(); }
            """)
        .consumer("hot*20")
        .assertExact("during 0", "7");
  }

  @Test
  void initializer_thatRanInThePublisherStillRunsInTheConsumer() {
    new Trap(
            """
            static class Loud { static { System.out.println("initialized"); } static int one() { return 1; } }
            static Object hot() { return Loud.one(); }
            """)
        .consumer("hot*20")
        .assertExact("initialized");
  }

  @Test
  void initializer_failsAfterHotUseAndInstancesEscape() {
    new Trap(
            """
            static Doomed escaped;
            static class Doomed {
              static int count;
              static {
                escaped = new Doomed();
                for (int i = 0; i < 25; i++) { escaped.touch(); escaped.copy(); }
                if (System.getProperty("fail") != null) throw new IllegalStateException();
              }
              int touch() { return ++count; }
              Object copy() { return new Doomed(); }
            }
            static Object start() { return Doomed.count; }
            static Object hot() { return escaped.touch(); }
            static Object copy() { return escaped.copy() != null; }
            """)
        .publisher("start hot*20 copy*20")
        .consumer("fail=1 start hot*20 copy*20 start")
        .consumer("start hot*20")
        .assertExact("! java.lang.ExceptionInInitializerError", "! java.lang.NoClassDefFoundError");
  }

  @Test
  void statics_subclassInitializedBeforeItsSuperclassIsDone() {
    new Trap(
            """
            static class Upper {
              static { for (int i = 0; i < 25; i++) System.out.println("during " + Lower.sum()); }
              static final int FIRST = Integer.parseInt("5");
            }
            static class Lower extends Upper {
              static final int SECOND = Integer.parseInt("2");
              static int sum() { return FIRST + SECOND; }
            }
            static Object upper() { return Upper.FIRST; }
            static Object hot() { return Lower.sum(); }
            """)
        .consumer("upper hot*20")
        .assertExact("during 2", "7");
  }

  @Test
  void barrier_runsAnInitializerThatChangesWhatTheFrameRead() {
    new Trap(
            """
            static class Fee { int cents() { return 1; } int field = 1; }
            static class Dear extends Fee { int cents() { return 2; } }
            static int flag = 1;
            static final Fee[] fees = {new Fee()};
            static void meddle() { flag += 10; fees[0].field += 100; fees[0] = new Dear(); }
            static class ByNew { static { meddle(); } }
            static class ByRead { static int value; static { meddle(); } }
            static class ByCall { static { meddle(); } static int zero() { return 0; } }
            static int work(int way) {
              Fee first = fees[0];
              int before = flag + first.field + fees[0].cents();
              if (way == 1) new ByNew();
              if (way == 2) before += ByRead.value;
              if (way == 3) before += ByCall.zero();
              return 1000 * before + flag + first.field + fees[0].cents();
            }
            static final int[] next = {0, 0};
            // Too few runs of work for its untaken branches to be pruned, so they get barriers.
            static Object hot() { return (next[0] ^= 1) == 0 ? work(next[1]) : 0; }
            static Object take(int way) { next[0] = 1; next[1] = way; return hot(); }
            static Object byNew() { return take(1); }
            static Object byRead() { return take(2); }
            static Object byCall() { return take(3); }
            """)
        .publisher("hot*20")
        .consumer("hot*20 byNew")
        .consumer("hot*20 byRead")
        .consumer("hot*20 byCall")
        .assertExact("3114");
  }

  @Test
  void validation_runsNoInitializerAndShowsNoLoadingError() {
    new Trap(
            """
            static class Loud { static int value = 4; static { System.out.println("initialized"); } }
            static class Extra__one { static int value = 3; }
            static int work(boolean all) { return all ? Loud.value + Extra__one.value : 0; }
            static Object hot() { return work(false); }
            static Object all() { return work(true); }
            static Object loud() { return Loud.value; }
            """)
        .publisher("@one all*20 hot*20")
        .consumer("@none hot*30 loud")
        .consumer("@one hot*20 all*20")
        .assertExact("initialized");
  }
}
