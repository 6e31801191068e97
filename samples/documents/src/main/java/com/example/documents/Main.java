package com.example.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import freemarker.template.TemplateException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Scanner;
import org.apache.lucene.queryparser.classic.ParseException;

/** Answers each line of JSON on standard input with one on standard output. */
public final class Main {
  /** Each action reads the fields that it needs. */
  record Request(String action, String space, String id, Format format, String text, int limit) {}

  private final Gson json = new GsonBuilder().disableHtmlEscaping().create();
  private final Pages pages = new Pages();
  private final Map<String, Space> spaces = new HashMap<>();

  public static void main(String[] arguments) throws IOException, TemplateException {
    Main service = new Main();
    try (var requests = new Scanner(System.in, UTF_8)) {
      while (requests.hasNextLine()) {
        System.out.write((service.answer(requests.nextLine()) + "\n").getBytes(UTF_8));
      }
    }
  }

  private String answer(String line) throws IOException, TemplateException {
    try {
      return json.toJson(handle(json.fromJson(line, Request.class)));
    } catch (JsonParseException | ParseException | IllegalArgumentException e) {
      return json.toJson(Map.of("error", e.getClass().getSimpleName()));
    }
  }

  private Object handle(Request request) throws IOException, TemplateException, ParseException {
    return switch (request.action()) {
      case "preview" -> Map.of("page", pages.article(request.format().read(request.text())));
      case "outline" -> request.format().read(request.text()).outline();
      case "publish" ->
          Map.of(
              "documents", space(request).put(request.id(), request.format().read(request.text())));
      case "withdraw" -> Map.of("documents", space(request).remove(request.id()));
      case "search" ->
          Map.of(
              "page",
              pages.results(
                  request.text(), space(request).search(request.text(), request.limit())));
      case "drop" -> {
        space(request).close();
        spaces.remove(request.space());
        yield Map.of("dropped", request.space());
      }
      default -> throw new IllegalArgumentException("no action " + request.action());
    };
  }

  private Space space(Request request) {
    return spaces.computeIfAbsent(request.space(), name -> new Space());
  }
}
