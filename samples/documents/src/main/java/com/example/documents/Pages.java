package com.example.documents;

import freemarker.template.Configuration;
import freemarker.template.TemplateException;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Map;

/** Fills the site's templates. */
final class Pages {
  private final Configuration templates = new Configuration(Configuration.VERSION_2_3_34);

  Pages() {
    templates.setClassForTemplateLoading(Pages.class, "/templates");
    templates.setDefaultEncoding("UTF-8");
    templates.setLocale(Settings.LOCALE);
    templates.setURLEscapingCharset("UTF-8");
  }

  String article(Article article) throws IOException, TemplateException {
    return fill("article.ftlh", Map.of("site", Settings.SITE, "article", article));
  }

  String results(String query, Space.Results results) throws IOException, TemplateException {
    return fill("results.ftlh", Map.of("site", Settings.SITE, "query", query, "results", results));
  }

  private String fill(String template, Map<String, Object> model)
      throws IOException, TemplateException {
    var page = new StringWriter();
    templates.getTemplate(template).process(model, page);
    return page.toString();
  }
}
