/** A price list on Quarkus, Hibernate and H2. Requests run on its worker threads, and only read. */
package com.example.catalog;
