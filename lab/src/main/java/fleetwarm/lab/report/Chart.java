package fleetwarm.lab.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;

/** A line chart in SVG, with both axes from zero. */
final class Chart {
  private static final int WIDTH = 880;
  private static final int HEIGHT = 420;
  private static final int LEFT = 64;
  private static final int RIGHT = WIDTH - 24;
  private static final int TOP = 64;
  private static final int BOTTOM = HEIGHT - 48;
  private static final int LEGEND_WIDTH = 190;
  private static final int MARK_ROWS = 8;
  private static final String MARK_COLOUR = "#b3261e";

  enum Line {
    WITH_CACHE("with the cache", "stroke='#0b62c4' stroke-width='2.5'"),
    WITHOUT_CACHE("without the cache", "stroke='#d97400' stroke-width='2.5'"),
    LAUNCHED("launched", "stroke='#666' stroke-width='1.5' stroke-dasharray='6 4'");

    private final String label;
    private final String stroke;

    Line(String label, String stroke) {
      this.label = label;
      this.stroke = stroke;
    }
  }

  record Axis(String label, double end) {
    /** One, two or five times a power of ten, such that there are at most about eight steps. */
    double step() {
      double rough = end / 8;
      double power = Math.pow(10, Math.floor(Math.log10(rough)));
      return power * (rough <= power ? 1 : rough <= 2 * power ? 2 : rough <= 5 * power ? 5 : 10);
    }
  }

  private final StringBuilder svg = new StringBuilder();
  private final Axis across;
  private final Axis up;
  private int lines;
  private int marks;

  Chart(String title, Axis across, Axis up) {
    this.across = across;
    this.up = up;
    add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' role='img'"
            + " font-family='sans-serif' font-size='13' fill='#222'><title>%s</title>",
        WIDTH, HEIGHT, Markup.escape(title));
    add("<rect width='%d' height='%d' fill='#fff'/>", WIDTH, HEIGHT);
    text(LEFT, 22, "font-size='16' font-weight='bold'", title);
    for (int i = 0; i * up.step() <= up.end(); i++) {
      double level = y(i * up.step());
      add("<path d='M%d %.1fH%d' stroke='#e2e2e2'/>", LEFT, level, RIGHT);
      text(LEFT - 8, level + 4, "text-anchor='end'", number(i * up.step()));
    }
    for (int i = 0; i * across.step() <= across.end(); i++) {
      text(x(i * across.step()), BOTTOM + 18, "text-anchor='middle'", number(i * across.step()));
    }
    text((LEFT + RIGHT) / 2.0, HEIGHT - 8, "text-anchor='middle'", across.label());
    text(-(TOP + BOTTOM) / 2.0, 18, "text-anchor='middle' transform='rotate(-90)'", up.label());
  }

  void draw(Line line, double[] xs, double[] ys) {
    add("<polyline fill='none' stroke-linejoin='round' %s points='", line.stroke);
    for (int i = 0; i < xs.length; i++) {
      svg.append(String.format(Locale.ROOT, "%.1f,%.1f ", x(xs[i]), y(ys[i])));
    }
    int legend = LEFT + LEGEND_WIDTH * lines++;
    add("'/><path d='M%d 42h28' %s/>", legend, line.stroke);
    text(legend + 34, 46, "", line.label);
  }

  /** A labelled moment. Labels take turns on several rows, so that close ones stay readable. */
  void mark(double at, String label) {
    double x = x(at);
    boolean nearEnd = x > RIGHT - LEGEND_WIDTH;
    add("<path d='M%.1f %dV%d' stroke='%s' stroke-dasharray='2 3'/>", x, TOP, BOTTOM, MARK_COLOUR);
    String style =
        "fill='%s' stroke='#fff' stroke-width='4' paint-order='stroke' text-anchor='%s'"
            .formatted(MARK_COLOUR, nearEnd ? "end" : "start");
    text(x + (nearEnd ? -5 : 5), BOTTOM - 8 - 17 * (marks++ % MARK_ROWS), style, label);
  }

  String toSvg() {
    return svg + "</svg>\n";
  }

  private void text(double x, double y, String attributes, String content) {
    add("<text x='%.1f' y='%.1f' %s>%s</text>", x, y, attributes, Markup.escape(content));
  }

  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }

  private double x(double value) {
    return LEFT + (RIGHT - LEFT) * Math.min(1, value / across.end());
  }

  private double y(double value) {
    return BOTTOM - (BOTTOM - TOP) * Math.min(1, value / up.end());
  }

  private static String number(double value) {
    return new BigDecimal(value, new MathContext(6)).stripTrailingZeros().toPlainString();
  }
}
