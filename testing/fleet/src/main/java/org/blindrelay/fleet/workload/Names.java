package org.blindrelay.fleet.workload;

/**
 * The names that the product sees for the workload's numbers.
 *
 * <p>An original document's number is its place in its space. A created document's number holds its
 * creator and the creating edit, so that no two are alike.
 */
public final class Names {
  public static final String TEXT = "text";
  public static final String LIST = "list";
  public static final String COUNTER = "counter";

  private static final String FIELD = "f";
  private static final String DOCUMENT = "report-";

  private Names() {}

  public static String device(int device) {
    return "tablet-" + device;
  }

  public static String space(int space) {
    return "space-" + space;
  }

  public static String document(long document) {
    return DOCUMENT + document;
  }

  public static long documentNumber(String name) {
    return Long.parseLong(name.substring(DOCUMENT.length()));
  }

  public static long createdDocument(int device, int edit) {
    return (device + 1L) << Integer.SIZE | edit;
  }

  public static String field(int field) {
    return FIELD + field;
  }

  public static int fieldNumber(String name) {
    return Integer.parseInt(name.substring(FIELD.length()));
  }

  public static String photo(int device, int edit) {
    return "photo-" + device + "-" + edit + ".jpg";
  }
}
