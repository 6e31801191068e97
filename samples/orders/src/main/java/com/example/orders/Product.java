package com.example.orders;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Index;
import jakarta.persistence.Table;
import java.math.BigDecimal;

@Entity
@Table(name = "product", indexes = @Index(columnList = "category"))
public class Product {
  public record View(long id, String name, String category, BigDecimal price) {}

  @Id Long id;
  String name;
  String category;
  BigDecimal price;

  public View view() {
    return new View(id, name, category, price);
  }
}
