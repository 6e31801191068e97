/** Share prices and portfolios on Spring WebFlux. Netty's event loops and Reactor's pool run it. */
package com.example.quotes;
