/**
 * A price list on Spring Boot, JPA and H2. Requests run on the web server's threads, and only read.
 */
package com.example.orders;
