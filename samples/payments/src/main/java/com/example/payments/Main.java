package com.example.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import jakarta.validation.Validation;
import jakarta.validation.Validator;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.List;
import java.util.Locale;
import org.jdbi.v3.core.Handle;
import org.jdbi.v3.core.Jdbi;
import org.jdbi.v3.sqlobject.SqlObjectPlugin;

/** Answers each line of JSON on standard input with one on standard output. */
public final class Main {
  record Failure(String error, List<String> details) {}

  private final ObjectMapper json =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .build();
  private final Validator validator = Validation.buildDefaultValidatorFactory().getValidator();
  private final Handle database;
  private final Payments payments;

  private Main(Handle database) {
    this.database = database;
    Books books = database.attach(Books.class);
    books.createTables();
    payments = new Payments(books);
  }

  public static void main(String[] arguments) throws IOException {
    Locale.setDefault(Locale.US);
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Writer out = new BufferedWriter(new OutputStreamWriter(System.out, UTF_8));
    try (Handle database =
        Jdbi.create("jdbc:h2:mem:payments").installPlugin(new SqlObjectPlugin()).open()) {
      Main service = new Main(database);
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        out.write(service.json.writeValueAsString(service.answer(line)) + "\n");
        if (!in.ready()) {
          out.flush();
        }
      }
    }
    out.flush();
  }

  private Object answer(String line) {
    try {
      Request request = json.readValue(line, Request.class);
      List<String> faults =
          validator.validate(request).stream()
              .map(fault -> fault.getPropertyPath() + " " + fault.getMessage())
              .sorted()
              .toList();
      if (!faults.isEmpty()) {
        return new Failure("invalid", faults);
      }
      return database.inTransaction(transaction -> request.applyTo(payments));
    } catch (JsonProcessingException e) {
      return new Failure("malformed", List.of(e.getClass().getSimpleName()));
    } catch (Declined e) {
      return new Failure("declined", List.of(e.getMessage()));
    }
  }
}
