package org.blindrelay.fleet.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.StringReader;
import java.util.List;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.blindrelay.format.BlindrelayException;
import org.junit.jupiter.api.Test;
import org.xml.sax.InputSource;

class LatencyChartTest {
  private static final String CHART =
      LatencyChart.draw(
          """
          {"workload": "<b>&.json",
           "faults": [{"kind": "kill", "began_s": 1, "ended_s": 2}],
           "timeline": [{"from_s": 0, "p50_ms": 10, "p99_ms": 100, "max_ms": 200},
                        {"from_s": 3, "p50_ms": 100, "p99_ms": 100, "max_ms": 900}]}
          """);

  @Test
  void plotsWaitsOnALogarithmicScaleAndShadesFaults() throws Exception {
    assertEquals("64.0,312.0 598.0,184.0", find("(//*[@points])[last()]/@points"));
    assertEquals("242.0", find("//*[@fill='#fbe9d0']/@x"));
    assertEquals("178.0", find("//*[@fill='#fbe9d0']/@width"));
  }

  @Test
  void aWorkloadsNameStaysText() throws Exception {
    assertEquals("<b>&.json: from arrival to up to date", find("//*[@text-anchor='start']"));
  }

  @Test
  void refusesWhatIsNotAReport() {
    for (String json : List.of("", "[1]", "{}", "{\"timeline\": 3}")) {
      assertThrows(BlindrelayException.class, () -> LatencyChart.draw(json));
    }
  }

  private static String find(String path) throws XPathExpressionException {
    return XPathFactory.newInstance()
        .newXPath()
        .evaluate(path, new InputSource(new StringReader(CHART)));
  }
}
