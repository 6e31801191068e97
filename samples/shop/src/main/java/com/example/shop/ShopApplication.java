package com.example.shop;

import java.util.Locale;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.context.properties.ConfigurationPropertiesScan;

@SpringBootApplication
@ConfigurationPropertiesScan
public class ShopApplication {
  public static void main(String[] arguments) {
    Locale.setDefault(Locale.US);
    SpringApplication.run(ShopApplication.class, arguments);
  }
}
