package com.example.shop;

import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.Id;
import jakarta.persistence.Index;
import jakarta.persistence.Table;
import java.math.BigDecimal;

@Entity
@Table(indexes = @Index(columnList = "category"))
public class Product {
  public enum Category {
    BOOKS,
    GARDEN,
    KITCHEN,
    MUSIC,
    SPORTS,
    TOOLS,
    TOYS,
    TRAVEL
  }

  public record View(String sku, String name, Category category, BigDecimal price) {}

  @Id private String sku;
  private String name;

  @Enumerated(EnumType.STRING)
  private Category category;

  private BigDecimal price;

  protected Product() {}

  Product(String sku, String name, Category category, BigDecimal price) {
    this.sku = sku;
    this.name = name;
    this.category = category;
    this.price = price;
  }

  public View view() {
    return new View(sku, name, category, price);
  }
}
