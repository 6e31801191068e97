package com.example.documents;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import org.jsoup.safety.Cleaner;
import org.jsoup.safety.Safelist;

/** A document of any format, as safe HTML. */
public record Article(String title, List<String> tags, Element body) {
  public record Outline(
      String title, List<String> headings, List<String> links, Map<String, Long> keywords) {}

  private static final Cleaner CLEANER =
      new Cleaner(Safelist.relaxed().addEnforcedAttribute("a", "rel", "nofollow"));
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}\\p{N}]+");

  static Article of(String title, List<String> tags, String html) {
    var document = CLEANER.clean(Jsoup.parseBodyFragment(html, "https://example.com/"));
    document.outputSettings().prettyPrint(false);
    for (Element heading : document.select("h1, h2, h3")) {
      heading.attr(
          "id", BETWEEN_WORDS.matcher(heading.text().toLowerCase(Settings.LOCALE)).replaceAll("-"));
    }
    return new Article(title, tags, document.body());
  }

  public double minutesToRead() {
    return (double) BETWEEN_WORDS.splitAsStream(body.text()).count() / Settings.WORDS_A_MINUTE;
  }

  public List<String> headings() {
    return body.select("h1, h2, h3").eachText();
  }

  Outline outline() {
    Map<String, Long> counts =
        BETWEEN_WORDS
            .splitAsStream(body.text())
            .filter(word -> word.length() > 4)
            .collect(
                Collectors.groupingBy(
                    word -> word.toLowerCase(Settings.LOCALE), Collectors.counting()));
    Map<String, Long> keywords = new LinkedHashMap<>();
    counts.entrySet().stream()
        .sorted(
            Map.Entry.<String, Long>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(5)
        .forEachOrdered(entry -> keywords.put(entry.getKey(), entry.getValue()));
    return new Outline(title, headings(), body.select("a[href^=https]").eachAttr("href"), keywords);
  }
}
