package fleetwarm.lab.stock.traffic;

import static fleetwarm.lab.stock.traffic.Lines.json;

import com.google.gson.JsonPrimitive;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Script;
import java.util.Locale;
import java.util.stream.IntStream;

/** Previews, outlines, edits and searches of Markdown, HTML and CSV documents. */
public final class DocumentRequests {
  private static final int SPACES = 8;
  private static final int DOCUMENTS_IN_A_SPACE = 120;

  private final Lines lines = new Lines();
  private final Dice dice;

  private DocumentRequests(Dice dice) {
    this.dice = dice;
  }

  public static Script cycle(Mix mix, int seed, int length) {
    return new DocumentRequests(new Dice(mix, seed)).write(length);
  }

  private Script write(int length) {
    while (lines.count() < length - SPACES) {
      dice.runOneOf(
          dice.weigh(350, 150, 450, () -> withDocument("preview")),
          dice.weigh(150, 50, 250, () -> withDocument("outline")),
          dice.weigh(150, 120, 180, () -> withDocument("publish")),
          dice.weigh(10, 5, 20, () -> lines.add(json("{'action':'withdraw',%s}", place()))),
          dice.weigh(340, 675, 100, this::search),
          dice.weigh(1, 1, 1, () -> drop(dice.skewed(SPACES))),
          dice.weigh(
              1, 1, 3, () -> lines.add(dice.oneOf("{\"action\":", "{\"action\":\"print\"}"))));
    }
    IntStream.range(0, SPACES).forEach(this::drop);
    return lines.asCycle();
  }

  private void withDocument(String action) {
    dice.runOneOf(
        dice.weigh(65, 30, 80, () -> add(action, "MARKDOWN", markdown())),
        dice.weigh(25, 60, 5, () -> add(action, "HTML", html())),
        dice.weigh(10, 10, 15, () -> add(action, "CSV", csv())));
  }

  private void add(String action, String format, String text) {
    lines.add(
        json(
            "{'action':'%s',%s,'format':'%s','text':%s}",
            action, place(), format, new JsonPrimitive(text)));
  }

  private String place() {
    return json(
        "'space':'s%d','id':'d%d'", dice.skewed(SPACES), dice.between(1, DOCUMENTS_IN_A_SPACE));
  }

  private void drop(int space) {
    lines.add(json("{'action':'drop','space':'s%d'}", space));
  }

  private void search() {
    String shape =
        dice.oneIn(100)
            ? dice.oneOf("%s~1", "(%s", "[%s TO zz]")
            : dice.oneOf(
                "%s",
                "%s %s",
                "+%s +%s",
                "\"%s %s\"~4",
                "title:%s^2 %s",
                "%s -%s",
                "%.4s*",
                "tag:%s OR (%s AND %s)");
    String query = String.format(Locale.ROOT, shape, dice.word(), dice.word(), dice.word());
    lines.add(
        json(
            "{'action':'search','space':'s%d','text':%s,'limit':%d}",
            dice.skewed(SPACES), new JsonPrimitive(query), 2 + dice.skewed(6)));
  }

  private String markdown() {
    String matter =
        "---\ntitle: "
            + dice.words(2, 6)
            + (dice.oneIn(300) ? ": [" : "")
            + "\ntags: ["
            + Dice.repeat(dice.skewed(4), ", ", dice::word)
            + "]\nupdated: 2026-0"
            + dice.between(1, 9)
            + "-14\ndraft: "
            + dice.oneIn(5)
            + "\n---\n";
    return (dice.oneIn(8) ? "" : matter)
        + blocks(
            "%s %s.",
            "## %2$s",
            "%s **%s** and [%s](https://example.com/%3$s).",
            "- %s\n- *%s*\n  1. `%s`",
            "> %s\n> %s &amp; ![%s](/i.png)",
            "```java\nvar %3$s = \"%2$s\";\n```",
            "| %3$s | n |\n|---|--:|\n| %2$s | 7 |",
            "<div onclick=\"%3$s()\">%1$s</div>");
  }

  private String html() {
    return "<!doctype html><title>"
        + dice.words(2, 6)
        + "</title><meta name=tag content="
        + dice.word()
        + "><nav><a href=/>home</a></nav>"
        + blocks(
            "<p>%s %s.",
            "<h2>%2$s</h2>",
            "<p class=lead>%s <b>%s <i>&mdash;</b> <a href='https://example.com/%s'>more</a></p>",
            "<ul><li>%s<li>%s</ul>",
            "<table><tr><td>%2$s<td>%3$s</table>",
            "<div class=advert>%2$s</div>",
            "<script>%3$s()</script><!-- %2$s -->");
  }

  /** Each shape takes a sentence, a phrase and a word. */
  private String blocks(String... shapes) {
    return Dice.repeat(
        2 + dice.skewed(10),
        "\n\n",
        () ->
            String.format(
                Locale.ROOT, dice.oneOf(shapes), dice.words(5, 18), dice.words(1, 4), dice.word()));
  }

  private String csv() {
    return "name,note,count\r\n"
        + Dice.repeat(
            2 + dice.skewed(10),
            "\r\n",
            () ->
                dice.word()
                    + ",\""
                    + dice.words(1, 4)
                    + ", "
                    + dice.word()
                    + "\","
                    + dice.skewed(9_999));
  }
}
