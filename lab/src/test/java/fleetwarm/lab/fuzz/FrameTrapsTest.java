package fleetwarm.lab.fuzz;

import org.junit.jupiter.api.Test;

/** The ways in which a running frame can miss a change, or show that it was optimized. */
class FrameTrapsTest {
  private static final String SUSPENDED =
      """
      static int rate = 1;
      static final Runnable[] hooks = {() -> {}, () -> {}, () -> {}, () -> {}};
      static int turn;
      static int inner(int depth) {
        int before = rate;
        try {
          if (depth == 0) hooks[turn++ & 3].run(); else before += outer(depth - 1);
        } catch (ArithmeticException e) {
          before += 1000 * rate;
        }
        return before + 10 * rate;
      }
      static int outer(int depth) {
        try { return inner(depth) + 100 * rate; } catch (IllegalStateException e) { return -rate; }
      }
      static Object hot() { return outer(3); }
      static Object with(Runnable hook) {
        Runnable old = hooks[turn & 3];
        hooks[turn & 3] = hook;
        try { return "changed " + hot(); } finally { hooks[turn - 1 & 3] = old; }
      }
      static Object returns() { return with(() -> rate = 2); }
      static Object throwsNear() { return with(() -> { rate = 2; throw new ArithmeticException(); }); }
      static Object throwsFar() { return with(() -> { rate = 2; throw new IllegalStateException(); }); }
      """;

  @Test
  void suspendedFrames_noticeOnNormalReturn() {
    new Trap(SUSPENDED).consumer("hot*20 returns hot").assertExact("changed 884");
  }

  @Test
  void suspendedFrames_noticeOnExceptionalReturn() {
    new Trap(SUSPENDED)
        .consumer("hot*20 throwsNear hot")
        .consumer("hot*20 throwsFar hot")
        .assertExact("changed 2884", "changed 661");
  }

  @Test
  void resumePoint_effectsNeitherRepeatNorVanish() {
    new Trap(
            """
            static int flag = 1;
            static final int[] counts = new int[3];
            static final Runnable[] hooks = {() -> counts[1]++, () -> counts[1]++, () -> counts[1]++};
            static int step(int divisor, int newFlag) {
              counts[0]++;
              hooks[counts[0] % 3].run();
              counts[2]++;
              flag = newFlag;
              counts[2]++;
              return counts[0]++ / divisor + flag;
            }
            static String all() { return counts[0] + "," + counts[1] + "," + counts[2]; }
            static Object hot() { return step(1, flag); }
            static Object zero() { try { return step(0, flag); } catch (ArithmeticException e) { return all(); } }
            static Object flip() { step(1, 2); return all(); }
            """)
        .consumer("hot*20 zero flip hot*20")
        .assertExact("42,21,42", "44,22,44");
  }

  /** Optimized code has no further use for {@code saved}, but the interpreter does. */
  @Test
  void resumePoint_valueThatOnlyAPrunedPathReadsSurvivesTheCall() {
    new Trap(
            """
            static int flag = 1;
            static int calls;
            static int turn;
            static final java.util.function.IntSupplier[] hooks = {() -> 1, () -> 2, () -> 3};
            static Object hot() {
              int saved = ++calls * 1000;
              int result = hooks[turn++ % 3].getAsInt();
              return flag == 1 ? result : saved;
            }
            static Object flip() { hooks[turn % 3] = () -> flag = 2; return hot(); }
            """)
        .consumer("hot*20 flip")
        .assertExact("21000");
  }

  /** Guests cannot read stack traces, which leaves handlers and the depth of overflow. */
  @Test
  void inlining_showsInNeitherHandlersNorOverflowDepth() {
    new Trap(
            """
            static final int[] depth = {0};
            static int leaf(int x) { depth[0]++; return 10 / x; }
            static int middle(int x) { try { return leaf(x); } catch (ArithmeticException e) { return -1; } }
            static int dive(int left) { return left == 0 ? 0 : middle(left) + dive(left - 1); }
            static Object hot() { return dive(3) + middle(1); }
            static Object zero() { return middle(0); }
            static Object overflow() {
              try { return dive(-1); } catch (StackOverflowError e) { System.err.println(depth[0]); return "deep"; }
            }
            """)
        .consumer("hot*20 overflow zero")
        .assertExact("deep", "-1");
  }

  @Test
  void claims_ofRepeatedQuestionsAndInlinedCalleesBelongToEveryCaller() {
    new Trap(
            """
            static class Rates { static int rate = 1; static int get() { return rate; } }
            static int through() { return Rates.get(); }
            static Object first() { return Rates.get() + Rates.get(); }
            static Object second() { return 10 * through() + Rates.get(); }
            static Object flip() { return Rates.rate = 2; }
            """)
        .publisher("first*20 second*20")
        .consumer("first*20 second*20 flip first second")
        .consumer("flip second*20 first*20")
        .assertExact("4", "22");
  }

  /** The second entry arrives, or is called, after the verdict on the claim that both share. */
  @Test
  void verdict_rememberedForOneEntryIsStillWatchedForTheNext() {
    new Trap(
            """
            static int rate = 1;
            static Object first() { return rate; }
            static Object second() { return 10 * rate; }
            static Object flip() { return rate = 2; }
            """)
        .publisher("first*20 second*20")
        .consumer("first*20 flip second*20")
        .consumer("first*20 second*20 flip second")
        .assertExact("20");
  }

  @Test
  void profile_untakenBranchAndUnseenReceiverAreGuarded() {
    new Trap(
            """
            static class Fee { int cents() { return 1; } }
            static class Dear extends Fee { int cents() { return 2; } }
            static final Fee[] fees = {new Fee(), new Dear()};
            static int work(int x) {
              switch (x) { case 7: return 70; case 8: return 80; default: }
              return x > 100 ? -1 : fees[x & 1].cents();
            }
            static int next;
            static Object hot() { return work(next++ & 2); }
            static Object others() { return work(7) + " " + work(101) + " " + work(1); }
            """)
        .consumer("hot*20 others hot*20")
        .assertExact("70 -1 2");
  }
}
