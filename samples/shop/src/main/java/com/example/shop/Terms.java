package com.example.shop;

import java.math.BigDecimal;
import org.springframework.boot.context.properties.ConfigurationProperties;

/** What differs between instances. */
@ConfigurationProperties("shop")
public record Terms(BigDecimal taxPercent, BigDecimal freeShippingFrom, boolean loyalty) {}
