import org.apache.lucene.util.VectorUtil;

/** Scores documents against a query with Lucene's dot product, without the Vector API. */
public class Scores {
  static float[] embedding(int id) {
    float[] v = new float[384];
    for (int i = 0; i < v.length; i++) v[i] = ((id * 7919 + i * 104729) % 2001 - 1000) / 997f;
    return v;
  }

  static float score(int id) {
    return VectorUtil.dotProduct(embedding(id), embedding(0));
  }

  public static void main(String[] a) throws Exception {
    for (int i = 0; i < 5; i++) score(i);
    System.in.read();
    System.out.println(score(1) + " " + score(2) + " " + score(3));
    long all = 0;
    for (int i = 0; i < 20_000; i++) all = all * 31 + Float.floatToIntBits(score(i));
    System.out.println(all);
  }
}
