import java.util.Arrays;

/**
 * Asks for the JDK's old way of sorting once its input ends, as its comparator breaks the rules.
 */
public class Ranking {
  static int score(int i) {
    return i * 31 % 17;
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) score(i);
    System.in.read();
    System.setProperty("java.util.Arrays.useLegacyMergeSort", "true");
    Integer[] scores = new Integer[20];
    for (int i = 0; i < scores.length; i++) scores[i] = i;
    Arrays.sort(scores, (one, other) -> score(one) > score(other) ? 1 : -1);
    System.out.println(Arrays.toString(scores));
  }
}
