package com.example.quotes;

import java.util.Locale;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;

@SpringBootApplication
public class QuotesApplication {
  public static void main(String[] arguments) {
    Locale.setDefault(Locale.US);
    SpringApplication.run(QuotesApplication.class, arguments);
  }
}
