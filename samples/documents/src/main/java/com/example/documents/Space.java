package com.example.documents;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.Term;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.highlight.Highlighter;
import org.apache.lucene.search.highlight.InvalidTokenOffsetsException;
import org.apache.lucene.search.highlight.QueryScorer;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.search.highlight.SimpleHTMLFormatter;
import org.apache.lucene.store.ByteBuffersDirectory;

/** A set of documents that are searched together. */
public final class Space implements Closeable {
  public record Hit(String id, String title, float score, String excerpt) {}

  public record Results(long total, List<Hit> hits) {}

  private static final Analyzer ANALYZER =
      Settings.STEMS ? new EnglishAnalyzer() : new StandardAnalyzer();

  private final Set<String> ids = new HashSet<>();
  private final IndexWriter writer;
  private final SearcherManager searchers;
  private int changes;

  Space() {
    // Merging by count, on this thread, makes scores the same in every run.
    var config =
        new IndexWriterConfig(ANALYZER)
            .setMergePolicy(new LogDocMergePolicy())
            .setMergeScheduler(new SerialMergeScheduler())
            .setMaxFullFlushMergeWaitMillis(0);
    try {
      writer = new IndexWriter(new ByteBuffersDirectory(), config);
      searchers = new SearcherManager(writer, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int put(String id, Article article) throws IOException {
    var document = new Document();
    document.add(new StringField("id", id, Field.Store.YES));
    document.add(new TextField("title", article.title(), Field.Store.YES));
    document.add(new TextField("text", article.body().text(), Field.Store.YES));
    article.tags().forEach(tag -> document.add(new TextField("tag", tag, Field.Store.NO)));
    writer.updateDocument(new Term("id", id), document);
    ids.add(id);
    return changed();
  }

  int remove(String id) throws IOException {
    writer.deleteDocuments(new Term("id", id));
    ids.remove(id);
    return changed();
  }

  Results search(String text, int limit) throws IOException, ParseException {
    Query query = new QueryParser("text", ANALYZER).parse(text);
    IndexSearcher searcher = searchers.acquire();
    try {
      TopDocs top = searcher.search(query, limit);
      var highlighter =
          new Highlighter(
              new SimpleHTMLFormatter(), new SimpleHTMLEncoder(), new QueryScorer(query, "text"));
      StoredFields stored = searcher.storedFields();
      List<Hit> hits = new ArrayList<>();
      for (ScoreDoc hit : top.scoreDocs) {
        Document document = stored.document(hit.doc);
        String excerpt =
            hits.isEmpty()
                ? highlighter.getBestFragment(ANALYZER, "text", document.get("text"))
                : "";
        hits.add(
            new Hit(
                document.get("id"),
                document.get("title"),
                hit.score,
                Objects.toString(excerpt, "")));
      }
      return new Results(top.totalHits.value, hits);
    } catch (InvalidTokenOffsetsException e) {
      throw new IOException(e);
    } finally {
      searchers.release(searcher);
    }
  }

  @Override
  public void close() throws IOException {
    searchers.close();
    writer.rollback();
  }

  private int changed() throws IOException {
    if (++changes % Settings.REFRESH_EVERY == 0) {
      searchers.maybeRefreshBlocking();
    }
    return ids.size();
  }
}
