package org.blindrelay.fleet.report;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.ToDoubleFunction;
import javax.xml.stream.XMLStreamException;
import org.blindrelay.format.BlindrelayException;

/**
 * Draws a report's timeline as SVG: how long returning devices waited, by when they arrived, on a
 * logarithmic scale, with each fault shaded.
 */
public final class LatencyChart {
  private static final int WIDTH = 800;
  private static final int HEIGHT = 360;
  private static final int LEFT = 64;
  private static final int RIGHT = WIDTH - 24;
  private static final int TOP = 56;
  private static final int BOTTOM = HEIGHT - 48;
  private static final String SHADE = "#fbe9d0";
  private static final int MAX_TIME_TICKS = 12;
  private static final int[] STEPS_IN_A_DECADE = {1, 2, 5};
  private static final List<Series> SERIES =
      List.of(
          new Series("maximum", "#999999", Slot::maxMs),
          new Series("p99", "#d55e00", Slot::p99Ms),
          new Series("median", "#0072b2", Slot::p50Ms));

  private record Slot(double fromS, double p50Ms, double p99Ms, double maxMs) {}

  private record Fault(String kind, double beganS, double endedS) {}

  private record Report(String workload, List<Slot> timeline, List<Fault> faults) {}

  private record Series(String name, String colour, ToDoubleFunction<Slot> millis) {}

  private final Report report;
  private final double seconds;
  private final int lowestDecade;
  private final int highestDecade;
  private final Svg svg;

  private LatencyChart(Report report) throws XMLStreamException {
    this.svg = new Svg(WIDTH, HEIGHT);
    this.report = report;
    List<Slot> slots = report.timeline;
    double lastFault = report.faults.stream().mapToDouble(Fault::endedS).max().orElse(0);
    seconds = Math.max(lastFault, slots.get(slots.size() - 1).fromS) + 1;
    lowestDecade = (int) decade(slots.stream().mapToDouble(Slot::p50Ms).min().orElseThrow());
    highestDecade = (int) decade(slots.stream().mapToDouble(Slot::maxMs).max().orElseThrow()) + 1;
  }

  /** Takes the JSON of a {@link FleetReport}. */
  public static String draw(String json) {
    String problem = "that is not a fleet report with returning devices; make one with --out";
    Report report;
    try {
      report =
          new GsonBuilder()
              .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
              .create()
              .fromJson(json, Report.class);
    } catch (JsonParseException e) {
      throw new BlindrelayException(problem, e);
    }
    if (report == null
        || report.workload == null
        || report.faults == null
        || report.timeline == null
        || report.timeline.isEmpty()) {
      throw new BlindrelayException(problem);
    }
    try {
      return new LatencyChart(report).draw();
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
  }

  private String draw() throws XMLStreamException {
    svg.text(LEFT, 24, "start", "black", report.workload + ": from arrival to up to date");
    for (Fault fault : report.faults) {
      shade(fault);
    }
    drawAxes();
    for (int i = 0; i < SERIES.size(); i++) {
      Series series = SERIES.get(i);
      StringJoiner points = new StringJoiner(" ");
      for (Slot slot : report.timeline) {
        points.add(
            Svg.number(x(slot.fromS)) + "," + Svg.number(y(series.millis.applyAsDouble(slot))));
      }
      svg.shape("polyline", "points", points, "fill", "none", "stroke", series.colour);
      svg.text(RIGHT - 30 - 64 * i, 24, "middle", series.colour, series.name);
    }
    return svg.finish();
  }

  private void shade(Fault fault) throws XMLStreamException {
    double left = x(fault.beganS);
    double width = x(fault.endedS) - left;
    svg.shape("rect", "x", left, "y", TOP, "width", width, "height", BOTTOM - TOP, "fill", SHADE);
    svg.text(left + width / 2, TOP - 6, "middle", "black", String.valueOf(fault.kind));
  }

  private void drawAxes() throws XMLStreamException {
    for (int decade = lowestDecade; decade <= highestDecade; decade++) {
      int millis = (int) Math.round(Math.pow(10, decade));
      rule(LEFT, y(millis), RIGHT, y(millis));
      String label = millis < 1000 ? millis + " ms" : millis / 1000 + " s";
      svg.text(LEFT - 8, y(millis) + 4, "end", "black", label);
    }
    double step = timeStep();
    for (double second = 0; second <= seconds; second += step) {
      rule(x(second), BOTTOM, x(second), BOTTOM + 5);
      svg.text(x(second), BOTTOM + 20, "middle", "black", String.valueOf((long) second));
    }
    svg.text((LEFT + RIGHT) / 2.0, HEIGHT - 8, "middle", "black", "second of arrival");
  }

  private void rule(double x1, double y1, double x2, double y2) throws XMLStreamException {
    svg.shape("line", "x1", x1, "y1", y1, "x2", x2, "y2", y2, "stroke", "#cccccc");
  }

  private double timeStep() {
    for (double scale = 1; ; scale *= 10) {
      for (int step : STEPS_IN_A_DECADE) {
        if (seconds / (step * scale) <= MAX_TIME_TICKS) {
          return step * scale;
        }
      }
    }
  }

  private double x(double second) {
    return LEFT + (RIGHT - LEFT) * second / seconds;
  }

  private double y(double millis) {
    return BOTTOM
        - (BOTTOM - TOP) * (decade(millis) - lowestDecade) / (highestDecade - lowestDecade);
  }

  private static double decade(double millis) {
    return Math.log10(Math.max(1, millis));
  }
}
