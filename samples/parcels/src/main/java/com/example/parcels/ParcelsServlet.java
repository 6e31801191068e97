package com.example.parcels;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import jakarta.servlet.annotation.WebServlet;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.thymeleaf.TemplateEngine;
import org.thymeleaf.context.Context;
import org.thymeleaf.templateresolver.ClassLoaderTemplateResolver;

/** Quotes as JSON, and labels and tracking pages as HTML. It keeps no data. */
@WebServlet(urlPatterns = "/*", loadOnStartup = 1)
@SuppressWarnings("serial")
public final class ParcelsServlet extends HttpServlet {
  private static final List<String> STAGES =
      List.of("collected", "sorted", "on its way", "at the depot", "out for delivery", "delivered");

  private final ObjectMapper json =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .build();
  private final TemplateEngine pages = new TemplateEngine();

  public ParcelsServlet() {
    var templates = new ClassLoaderTemplateResolver(getClass().getClassLoader());
    templates.setPrefix("templates/");
    templates.setSuffix(".html");
    pages.setTemplateResolver(templates);
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    String[] path = (request.getPathInfo() + "/").split("/", -1);
    try {
      switch (request.getMethod() + " " + path[1]) {
        case "POST quote" -> send(response, Tariff.offers(read(request)));
        case "POST label" -> label(read(request), response);
        case "GET track" -> track(Long.parseLong(path[2]), response);
        case "GET insurance" ->
            send(response, Tariff.insurance(new BigDecimal(request.getParameter("value"))));
        default -> response.setStatus(HttpServletResponse.SC_NOT_FOUND);
      }
    } catch (JsonProcessingException | IllegalArgumentException e) {
      response.setStatus(HttpServletResponse.SC_BAD_REQUEST);
      send(response, Map.of("error", e.getClass().getSimpleName()));
    }
  }

  private void label(Shipment shipment, HttpServletResponse response) throws IOException {
    show("label", Map.of("shipment", shipment, "offers", Tariff.offers(shipment)), response);
  }

  /** A number's history follows from its digits. */
  private void track(long number, HttpServletResponse response) throws IOException {
    LocalDate first = LocalDate.ofYearDay(2026, 1 + Math.floorMod(number, 365));
    List<LocalDate> days =
        Tariff.workingDaysFrom(first).limit(1 + Math.floorMod(number, STAGES.size())).toList();
    show("track", Map.of("number", number, "days", days, "stages", STAGES), response);
  }

  private Shipment read(HttpServletRequest request) throws IOException {
    return json.readValue(request.getInputStream(), Shipment.class);
  }

  private void send(HttpServletResponse response, Object answer) throws IOException {
    response.setContentType("application/json");
    response.getOutputStream().write(json.writeValueAsBytes(answer));
  }

  private void show(String page, Map<String, Object> model, HttpServletResponse response)
      throws IOException {
    response.setContentType("text/html;charset=UTF-8");
    pages.process(page, new Context(Locale.UK, model), response.getWriter());
  }
}
