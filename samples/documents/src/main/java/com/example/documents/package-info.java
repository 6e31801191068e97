/** A document service on several parsers, FreeMarker and Lucene. It has one thread. */
package com.example.documents;
