"""Prints a guest with 4,000 routines. With an argument it runs them all, and without one it loads a table."""

CLASSES, METHODS = 80, 50
print("public class Shop {")
for c in range(CLASSES):
    print(f"static class C{c} {{")
    for m in range(METHODS):
        steps = (f"h = (h ^ {c * 100000 + m * 1000 + k}L) * {2 * k + 31} + (h >>> {k % 13 + 1});" for k in range(60))
        print(f"static long m{m}(long h) {{ {''.join(steps)} return h; }}")
    print("static long all(long h) {", *(f"h = m{m}(h);" for m in range(METHODS)), "return h; }}")
print("public static void main(String[] args) { long h = 1;")
print("for (int i = 0; i < 300 * args.length; i++) {", *(f"h = C{c}.all(h);" for c in range(CLASSES)), "}")
print("if (args.length > 0) return;")
print("for (long start = System.nanoTime(); System.nanoTime() - start < 4_000_000_000L; ) h = C0.m0(h);")
print('long[][] table = new long[16 * Integer.getInteger("megabytes")][8192];')
print('System.out.println(table.length + " rows"); }}')
