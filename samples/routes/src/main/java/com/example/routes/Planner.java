package com.example.routes;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.apache.commons.math3.stat.regression.SimpleRegression;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.io.WKTWriter;
import org.locationtech.jts.simplify.DouglasPeuckerSimplifier;

/** Answers the questions of a dispatcher. Each takes two or more crossings. */
final class Planner {
  private static final Schema STOP =
      SchemaBuilder.record("Stop")
          .fields()
          .requiredInt("crossing")
          .requiredLong("metres")
          .optionalString("note")
          .endRecord();
  private static final Schema TOUR =
      SchemaBuilder.record("Tour")
          .fields()
          .name("stops")
          .type()
          .array()
          .items(STOP)
          .noDefault()
          .endRecord();

  private final Town town = new Town();
  private final GeometryFactory shapes = new GeometryFactory(new PrecisionModel(1));
  private final GenericDatumWriter<GenericRecord> writer = new GenericDatumWriter<>(TOUR);
  private final GenericDatumReader<GenericRecord> reader = new GenericDatumReader<>(TOUR);

  /** The way between the first two, as a simplified line. */
  String draw(List<Integer> stops) {
    return new WKTWriter().write(DouglasPeuckerSimplifier.simplify(line(stops), 25));
  }

  /** How many crossings lie near that way. */
  String cover(List<Integer> stops) {
    Geometry near = line(stops).buffer(120, 2);
    PreparedGeometry area = PreparedGeometryFactory.prepare(near);
    long served =
        town.crossingsIn(near.getEnvelopeInternal()).stream()
            .filter(crossing -> area.contains(shapes.createPoint(town.place(crossing))))
            .count();
    return served + " crossings on " + Math.round(near.getArea() / 1e4) + " ha";
  }

  /** How the ways between the stops compare with straight lines. */
  String estimate(List<Integer> stops) {
    var ways = new DescriptiveStatistics();
    var detour = new SimpleRegression(false);
    for (int i = 1; i < stops.size(); i++) {
      double way = town.path(stops.get(i - 1), stops.get(i)).getWeight();
      ways.addValue(way);
      detour.addData(town.place(stops.get(i - 1)).distance(town.place(stops.get(i))), way);
    }
    return String.format(
        Locale.ROOT, "median %,.1f m, detour %.3f", ways.getPercentile(50), detour.getSlope());
  }

  /** The tour as a driver's device gets it, and as that device would read it. */
  String dispatch(List<Integer> stops) throws IOException {
    var written =
        new GenericData.Array<GenericRecord>(stops.size(), TOUR.getField("stops").schema());
    for (int crossing : stops) {
      GenericRecord stop = new GenericData.Record(STOP);
      stop.put("crossing", crossing);
      stop.put("metres", Math.round(town.path(stops.get(0), crossing).getWeight()));
      stop.put("note", crossing % 5 == 0 ? "ring twice at no. " + crossing : null);
      written.add(stop);
    }
    GenericRecord tour = new GenericData.Record(TOUR);
    tour.put("stops", written);
    var bytes = new ByteArrayOutputStream();
    Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
    writer.write(tour, encoder);
    return Base64.getEncoder().encodeToString(bytes.toByteArray())
        + " "
        + reader.read(null, DecoderFactory.get().binaryDecoder(bytes.toByteArray(), null));
  }

  private Geometry line(List<Integer> stops) {
    return shapes.createLineString(
        town.path(stops.get(0), stops.get(1)).getVertexList().stream()
            .map(town::place)
            .toArray(Coordinate[]::new));
  }
}
