package org.blindrelay.server;

/** A page of metrics in Prometheus's text format. Names and help are ours, and need no escaping. */
final class Exposition {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final StringBuilder text = new StringBuilder();

  void gauge(String name, String help, Number value) {
    family(name, "gauge", help);
    sample(name, value);
  }

  void counter(String name, String help, Number value) {
    family(name, "counter", help);
    sample(name, value);
  }

  void family(String name, String type, String help) {
    text.append("# HELP ").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
  }

  void sample(String nameAndLabels, Number value) {
    text.append(nameAndLabels).append(' ').append(value).append('\n');
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
