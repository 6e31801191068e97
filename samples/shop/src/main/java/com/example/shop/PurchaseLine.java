package com.example.shop;

import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import java.math.BigDecimal;

@Entity
@SuppressWarnings("UnusedVariable") // Hibernate reads the fields.
public class PurchaseLine {
  public record View(String product, int quantity, BigDecimal amount) {}

  @Id @GeneratedValue private Long id;

  @ManyToOne(fetch = FetchType.LAZY, optional = false)
  private Purchase purchase;

  private int place;

  @ManyToOne(fetch = FetchType.LAZY, optional = false)
  private Product product;

  private int quantity;
  private BigDecimal amount;

  protected PurchaseLine() {}

  PurchaseLine(Purchase purchase, int place, Product product, int quantity) {
    this.purchase = purchase;
    this.place = place;
    this.product = product;
    this.quantity = quantity;
    this.amount = product.view().price().multiply(BigDecimal.valueOf(quantity));
  }

  public View view() {
    return new View(product.view().name(), quantity, amount);
  }
}
