"""Prints a guest with 4,000 routines. It counts the rows that fit its heap, before or after it has called them."""

CLASSES, METHODS = 80, 50
print("public class Shop {")
for c in range(CLASSES):
    print(f"static class C{c} {{")
    for m in range(METHODS):
        steps = (f"h = (h ^ {c * 100000 + m * 1000 + k}L) * {2 * k + 31} + h / (h | {k + 1});" for k in range(60))
        print(f"static long m{m}(long h) {{ {''.join(steps)} return h; }}")
    print("static long all(long h) {", *(f"h = m{m}(h);" for m in range(METHODS)), "return h; }}")
print("static long all(long h) {", *(f"h = C{c}.all(h);" for c in range(CLASSES)), "return h; }")
print(
    """
static void work(int rounds) {
  long h = 1;
  for (int i = 0; i < rounds; i++) {
    h = all(h);
    for (long start = System.nanoTime(); System.nanoTime() - start < 150_000_000L; ) h = C0.m0(h);
  }
}
public static void main(String[] args) {
  int after = Integer.getInteger("after"), most = Integer.getInteger("rows"), rows = 0;
  work(Integer.getInteger("before"));
  long[][] table = new long[most][];
  try {
    for (; rows < most; rows++) table[rows] = new long[8192];
  } catch (OutOfMemoryError full) {
    table[0] = null;
  }
  work(after);
  System.out.println(rows + " rows of " + table.length);
}}"""
)
