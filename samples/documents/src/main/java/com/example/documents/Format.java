package com.example.documents;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.commonmark.Extension;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;

/** The formats in which documents arrive. */
enum Format {
  /** With YAML front matter. */
  MARKDOWN {
    @Override
    Article read(String text) {
      String[] parts = text.split("(?m)^---$", 3);
      try {
        if (parts.length == 3 && new Yaml().load(parts[1]) instanceof Map<?, ?> matter) {
          List<String> tags =
              matter.get("tags") instanceof List<?> list
                  ? list.stream().map(String::valueOf).toList()
                  : List.of();
          return Article.of(
              String.valueOf(matter.get("title")), tags, RENDERER.render(PARSER.parse(parts[2])));
        }
      } catch (YAMLException e) {
        throw new IllegalArgumentException("bad front matter", e);
      }
      return Article.of("Untitled", List.of(), RENDERER.render(PARSER.parse(text)));
    }
  },
  HTML {
    @Override
    Article read(String text) {
      var page = Jsoup.parse(text);
      page.select("nav, footer, .advert").remove();
      return Article.of(
          page.title(), page.select("meta[name=tag]").eachAttr("content"), page.body().html());
    }
  },
  /** A table whose first row names its columns. */
  CSV {
    @Override
    Article read(String text) throws IOException {
      try (CSVParser rows = CSVParser.parse(text, CSVFormat.DEFAULT.builder().setHeader().get())) {
        Element table = new Element("table");
        Element head = table.appendElement("tr");
        rows.getHeaderNames().forEach(name -> head.appendElement("th").text(name));
        for (CSVRecord row : rows) {
          Element line = table.appendElement("tr");
          row.forEach(cell -> line.appendElement("td").text(cell));
        }
        return Article.of(
            String.join(" / ", rows.getHeaderNames()), List.of("table"), table.outerHtml());
      }
    }
  };

  private static final List<Extension> EXTENSIONS = List.of(TablesExtension.create());
  private static final Parser PARSER = Parser.builder().extensions(EXTENSIONS).build();
  private static final HtmlRenderer RENDERER =
      HtmlRenderer.builder().extensions(EXTENSIONS).build();

  abstract Article read(String text) throws IOException;
}
