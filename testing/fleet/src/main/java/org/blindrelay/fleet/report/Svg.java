package org.blindrelay.fleet.report;

import java.io.StringWriter;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** A flat SVG drawing. Attributes are given as names and values in turn. */
final class Svg {
  private final StringWriter text = new StringWriter();
  private final XMLStreamWriter xml;

  Svg(int width, int height) throws XMLStreamException {
    xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
    open("svg", "viewBox", "0 0 " + width + " " + height, "font-family", "sans-serif");
    xml.writeDefaultNamespace("http://www.w3.org/2000/svg");
    shape("rect", "width", width, "height", height, "fill", "white");
  }

  static String number(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }

  void shape(String name, Object... attributes) throws XMLStreamException {
    open(name, attributes);
    close();
  }

  void text(double x, double y, String anchor, String colour, String words)
      throws XMLStreamException {
    open("text", "x", x, "y", y, "text-anchor", anchor, "fill", colour, "font-size", 13);
    xml.writeCharacters(words);
    close();
  }

  String finish() throws XMLStreamException {
    close();
    xml.close();
    return text.toString();
  }

  private void open(String name, Object... attributes) throws XMLStreamException {
    xml.writeStartElement(name);
    for (int i = 0; i < attributes.length; i += 2) {
      Object value = attributes[i + 1];
      xml.writeAttribute(
          attributes[i].toString(), value instanceof Double real ? number(real) : value.toString());
    }
  }

  private void close() throws XMLStreamException {
    xml.writeEndElement();
    xml.writeCharacters("\n");
  }
}
