package org.blindrelay.client.issue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.forms.FormCheck;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Attachments;
import org.jspecify.annotations.Nullable;

/**
 * Draws an issued file. It shows every value, also one that the form has no place for, but for the
 * ids that the app or an import gave to a form's rows.
 *
 * <p>Version 1 hides all such rows' ids, and lets a wide table run off the paper. Version 2 lets a
 * table's figures break. Each is still written wherever that makes no difference, so that a report
 * is issued again as it was, and earlier releases can verify it. Version 5 is the customer's copy,
 * with its findings first and with previews. Version 6 heads each finding by its whole path.
 */
public final class IssuedPage {
  static final String START =
      "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\">"
          + "<meta name=\"blindrelay-report-";

  /** Before the version, so that earlier releases say that the file is of a later one. */
  static final String WITH_OTHER_GRANTS = "g";

  static final int NEWEST_VERSION = 6;

  static final String AFTER_VERSION = "\" content=\"";

  private static final Pattern MADE_ID = Pattern.compile("[0-9a-f]{8}-?[0-9a-f]{4}");
  private static final Pattern NUMBER = Pattern.compile("[0-9-]+");

  private static final String HEAD =
      """
      >
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; img-src data:; style-src 'unsafe-inline'">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <style>
      @page { margin: 18mm 16mm; @bottom-right { content: counter(page) " / " counter(pages); font: 9pt sans-serif } }
      body { font: 11pt/1.45 system-ui, sans-serif; color: #14202b; max-width: 52rem; margin: 0 auto; padding: 1rem; overflow-wrap: break-word }
      h1 { font-size: 1.7rem; margin: .2rem 0 .8rem }
      h2 { font-size: 1.15rem; margin: 1.4rem 0 .3rem; border-bottom: 2px solid #0d2b45; break-after: avoid }
      .seal { border: 2px solid #0d2b45; border-radius: .4rem; padding: .1rem .9rem; margin-bottom: 1rem }
      .seal p { margin: .5rem 0 }
      section { margin-bottom: 1.4rem }
      dl { display: grid; grid-template-columns: minmax(0, 1fr) minmax(0, 2fr); gap: 1rem; margin: 0; padding: .3rem 0; border-bottom: 1px solid #ccd4db }
      dd { margin: 0 }
      dt, header, footer, figcaption { color: #4a5a68 }
      bdi { white-space: pre-wrap }
      table { border-collapse: collapse; width: 100%; font-size: .92em }
      th, td { text-align: left; vertical-align: top; padding: .3rem .6rem .3rem 0; border-bottom: 1px solid #ccd4db }
      tr, figure, footer { break-inside: avoid }
      figure { display: inline-block; vertical-align: top; margin: .3rem .6rem .3rem 0; max-width: min(100%, 20rem) }
      td figure { max-width: 10rem }
      img { max-width: 100%; max-height: 22rem }
      figcaption, footer { font-size: .82em; overflow-wrap: anywhere }
      footer { margin-top: 2rem }
      @media screen { .rows { overflow-x: auto } }
      @media print { body { padding: 0 } td { overflow-wrap: anywhere } }
      </style>
      """;

  private static final String BREAKING_HEADINGS =
      "<style>@media print { th { overflow-wrap: anywhere } }</style>";

  private static final String WHOLE_FIGURES =
      "<style>td span { white-space: nowrap } td:has(bdi) { min-width: 6ch }</style>";

  private static final String WHOLE_FIGURES_IN_FIELDS =
      "<style>dd span { white-space: nowrap } h3 { font-size: 1rem; margin: 1rem 0 .2rem; break-after: avoid }</style>";

  private static final String ORIGINALS_APART =
      "<p>Pictures may be previews. The originals come apart, under the same numbers. To check"
          + " them too, add <code>--originals FOLDER</code> to the command below.</p>\n";

  /** So many of the widest letters fit across A4. A column's padding counts as one. */
  private static final int MAX_LETTERS_ACROSS = 48;

  private static final int MAX_COLUMNS = 8;

  private static final String BLANK = "—";
  private static final Map<String, String> PICTURES =
      Map.of(
          "jpg", "jpeg", "jpeg", "jpeg", "png", "png", "webp", "webp", "gif", "gif", "avif", "avif",
          "bmp", "bmp");

  /** Puts an attachment's bytes into the file, in Base64. Each is asked for once. */
  public interface Embedder {
    void embed(Content.Attached file) throws IOException;
  }

  private final OutputStream out;
  private final Embedder embedder;
  private final Map<String, Content.Attached> unshown = new LinkedHashMap<>();
  private final Set<String> mentioned = new HashSet<>();
  private final int version;

  /** For a customer's copy, the index of each original. */
  private final Map<String, Integer> originals = new LinkedHashMap<>();

  private @Nullable CopyOutline outline;
  private boolean showsBlanks;

  /** The finding that is being drawn, in which any other stays. */
  private @Nullable Field drawing;

  private boolean needsVersion2;
  private boolean needsVersion3;
  private boolean needsVersion4;

  IssuedPage(OutputStream out, Embedder embedder, int version) {
    this.version = version;
    this.out = out;
    this.embedder = embedder;
  }

  /** Verifies the evidence, and then draws it. */
  public static void draw(
      Evidence evidence, SignOffs.Layout layout, OutputStream out, Embedder embedder)
      throws IOException {
    Seal seal = evidence.verify();
    OutputStream nowhere =
        new OutputStream() {
          @Override
          public void write(int next) {}

          @Override
          public void write(byte[] bytes, int offset, int length) {}
        };
    IssuedPage trial = new IssuedPage(nowhere, file -> {}, 1);
    trial.drawAfterEvidence(seal, evidence.content());
    if (trial.needsVersion4
        && (layout == SignOffs.Layout.FIRST || layout == SignOffs.Layout.SECOND)) {
      throw new BlindrelayException(
          "no earlier release can read this report's form; issue it without that layout");
    }
    int version =
        switch (layout) {
          case FIRST -> 1;
          case SECOND -> 2;
          case WHOLE, CUSTOMER -> NEWEST_VERSION;
        };
    while (!trial.needs(version)) {
      version--;
    }
    IssuedPage page = new IssuedPage(out, embedder, version);
    String kind = evidence.others().isEmpty() ? "" : WITH_OTHER_GRANTS;
    page.put(START + kind + page.version + AFTER_VERSION);
    page.put(Base64.getEncoder().encodeToString(evidence.encode()) + '"');
    page.drawAfterEvidence(seal, evidence.content());
  }

  /** Whether what was drawn has something that a version is the first to show whole. */
  boolean needs(int version) {
    if (outline != null) {
      return version == (outline.hasPaths() ? 6 : 5);
    }
    return switch (version) {
      case 1 -> true;
      case 2 -> needsVersion2;
      case 3 -> needsVersion3;
      case 4 -> needsVersion4;
      default -> false;
    };
  }

  void drawAfterEvidence(Seal seal, Content content) throws IOException {
    content.attachments().forEach(file -> unshown.put(file.name(), file));
    outline = CopyOutline.in(content);
    Form own =
        outline != null
            ? outline.form()
            : content.schema().isEmpty() ? null : FormParser.parse(content.schema());
    showsBlanks = own != null;
    Form form = own == null ? Form.builtIn() : own;
    if (outline == null) {
      needsVersion4 = FormParser.needsSurveyFeatures(form);
    } else {
      outline.originals().forEach(file -> originals.put(file.name(), originals.size()));
    }
    Set<String> all = new LinkedHashSet<>(originals.keySet());
    all.addAll(unshown.keySet());
    JsonObject report = Json.parsePrinted(content.json());
    if (showsBlanks) {
      report.remove(Form.KEY);
    }
    String title =
        report.get("title") instanceof JsonPrimitive given && !given.getAsString().isEmpty()
            ? given.getAsString()
            : showsBlanks ? form.title() : seal.document();
    put(HEAD + (outline == null ? "" : WHOLE_FIGURES_IN_FIELDS));
    put("<title>" + escape(title) + "</title>\n<header>" + text(content.organization().name()));
    put(
        (showsBlanks ? " · " + text(form.title()) : "")
            + "</header>\n<h1>"
            + text(title)
            + "</h1>\n");
    if (outline != null && !report.has("title")) {
      put(particulars(report));
    }
    signature(seal);
    if (needsVersion4 || outline != null) {
      source(report);
    }
    if (outline != null) {
      findings(form.fields(), report);
    }
    fields(form.fields(), report);
    all.removeAll(mentioned);
    if (!all.isEmpty()) {
      put("<h2>Photos and files</h2>\n");
      for (String name : all) {
        attachment(name);
      }
    }
    put(
        "<footer>"
            + (originals.isEmpty() ? "" : ORIGINALS_APART)
            + "<p>Document "
            + text(seal.document()));
    put((showsBlanks ? "<br>Form " + text(form.id()) : "") + "<br>Seal " + seal.id());
    put("<br>Signer’s key " + seal.device() + "</p>\n<p>Anyone can make a page that looks like");
    put(" this one. To check the file, get the organization’s public file from the organization,");
    put(" and run <code>blindrelay doc verify FILE --org org.json</code></p></footer></html>\n");
  }

  private void signature(Seal seal) throws IOException {
    String time = seal.signedAt().toString().replace('T', ' ').replace(":00Z", " UTC");
    put("<div class=\"seal\"><p>Signed off by <strong>" + text(seal.signer()) + "</strong> on ");
    put(time + ", by the signer’s clock.</p>");
    put(
        seal.replaces().isEmpty()
            ? ""
            : "<p>This version replaces one that was signed before.</p>");
    put((seal.reason().isEmpty() ? "" : "<p>Reason: " + text(seal.reason()) + "</p>") + "</div>\n");
  }

  /** The findings would otherwise come before the page has said which ship they are of. */
  private static String particulars(JsonObject report) {
    String words =
        Stream.of("vessel", "date")
            .map(report::get)
            .filter(value -> value instanceof JsonPrimitive && !isBlank(value))
            .map(value -> text(value.getAsString()))
            .collect(joining(" · "));
    return words.isEmpty() ? "" : "<p><strong>" + words + "</strong></p>\n";
  }

  private void source(JsonObject report) throws IOException {
    if (showsBlanks && report.get(Form.SOURCE_KEY) instanceof JsonPrimitive name) {
      put("<p>It was started from the report " + text(name.getAsString()) + ".</p>\n");
      report.remove(Form.SOURCE_KEY);
    }
  }

  private record Finding(String heading, Field field, JsonElement value) {}

  /** {@link #fields} then passes over them. */
  private void findings(List<Field> fields, JsonObject report) throws IOException {
    if (FormParser.all(fields).noneMatch(field -> field.marks().finding())) {
      return;
    }
    List<Finding> found = new ArrayList<>();
    gather(fields, report, "", found);
    put("<section><h2>Findings</h2>\n" + (found.isEmpty() ? "<p>None.</p>\n" : ""));
    for (Finding each : found) {
      put(each.heading.isEmpty() ? "" : "<h3>" + text(each.heading) + "</h3>\n");
      if (each.value instanceof JsonObject section) {
        put(each.heading.isEmpty() ? "<h3>" + text(each.field.title()) + "</h3>\n" : "");
        drawing = each.field;
        fields(each.field.fields(), section);
      } else {
        table(each.field, each.value.getAsJsonArray().asList());
      }
    }
    drawing = null;
    put("</section>\n");
  }

  private void gather(List<Field> fields, JsonObject values, String heading, List<Finding> found) {
    for (Field field : fields) {
      JsonElement value = values.get(field.key());
      boolean hasPaths = outline != null && outline.hasPaths();
      String path =
          hasPaths && !heading.isEmpty() ? heading + " › " + field.title() : field.title();
      if (value != null && isFinding(field, value)) {
        boolean namesItself = hasPaths && !heading.isEmpty() && value.isJsonObject();
        found.add(new Finding(namesItself ? path : heading, field, value));
      } else if (value instanceof JsonObject section) {
        gather(field.fields(), section, path, found);
      }
    }
  }

  private static boolean isFinding(Field field, @Nullable JsonElement value) {
    return field.marks().finding()
        && !FormCheck.isBlank(value)
        && (value instanceof JsonObject || isRows(value));
  }

  private static boolean isRows(@Nullable JsonElement value) {
    return value instanceof JsonArray rows
        && !rows.isEmpty()
        && rows.asList().stream().allMatch(JsonElement::isJsonObject);
  }

  private void fields(List<Field> known, JsonObject values) throws IOException {
    for (Field field : withOthers(known, List.of(values))) {
      JsonElement value = values.get(field.key());
      if (field.conditional() && !field.fields().isEmpty() && FormCheck.isBlank(value)) {
        continue;
      }
      if (outline != null && drawing == null && isFinding(field, value)) {
        put("<dl><dt>" + text(field.title()) + "</dt><dd>See the findings.</dd></dl>\n");
      } else if (value instanceof JsonObject || (value == null && field.kind() == Kind.SECTION)) {
        put("<section><h2>" + text(field.title()) + "</h2>\n");
        fields(field.fields(), value == null ? new JsonObject() : value.getAsJsonObject());
        put("</section>\n");
      } else if (value instanceof JsonArray rows && isRows(rows)) {
        table(field, rows.asList());
      } else if (!field.conditional() || !isBlank(value)) {
        put("<dl><dt>" + text(field.title()) + "</dt><dd>");
        value(field, value);
        boolean hasUnit =
            !field.unit().isEmpty() && value instanceof JsonPrimitive n && n.isNumber();
        put(
            (hasUnit ? (outline == null ? " " : "&nbsp;") + text(field.unit()) : "")
                + "</dd></dl>\n");
      }
    }
  }

  private void table(Field list, List<JsonElement> rows) throws IOException {
    List<Field> columns = withOthers(list.fields(), rows);
    if (!list.fields().isEmpty()) {
      boolean areOwn = areNumberedByHand(rows);
      needsVersion2 |= areOwn;
      needsVersion3 |= areOwn && longestFigure(plain("id"), rows) > 0;
      columns.removeIf(column -> column.key().equals("id") && (version == 1 || !areOwn));
    }
    boolean isWide = columns.size() > MAX_COLUMNS || lettersAcross(columns) > MAX_LETTERS_ACROSS;
    needsVersion2 |= isWide;
    int[] figures = columns.stream().mapToInt(column -> longestFigure(column, rows)).toArray();
    boolean hasFigures = Arrays.stream(figures).anyMatch(length -> length > 0);
    needsVersion3 |= hasFigures;
    put("<section class=\"rows\"><h2>" + text(list.title()) + "</h2>");
    int each = columns.size();
    if (isWide && version > 1) {
      put(BREAKING_HEADINGS);
      each = Figures.evenShare(columns.size(), MAX_COLUMNS);
    }
    if (hasFigures && version > 2) {
      int[] widths = Arrays.stream(figures).map(Figures::widthOfColumn).toArray();
      each = Figures.columnsInEachPart(widths, each);
      put(WHOLE_FIGURES + (isWide || headingsFit(columns, widths) ? "" : BREAKING_HEADINGS));
    }
    int from = 0;
    do {
      put(from == 0 ? "" : "<h2>" + text(list.title()) + ", further columns</h2>");
      grid(
          columns.subList(from, Math.min(from + each, columns.size())),
          rows,
          each < columns.size());
      from += each;
    } while (from < columns.size());
    put("</section>\n");
  }

  /** Whether they fit across with the figures, if they break only at spaces. */
  private static boolean headingsFit(List<Field> columns, int[] widths) {
    int total = 0;
    for (int i = 0; i < widths.length; i++) {
      total +=
          Math.max(
              widths[i] * MAX_LETTERS_ACROSS,
              lettersAcross(columns.subList(i, i + 1)) * Figures.ACROSS);
    }
    return total <= Figures.ACROSS * MAX_LETTERS_ACROSS;
  }

  private static int longestFigure(Field column, List<JsonElement> rows) {
    return rows.stream()
        .map(row -> row.getAsJsonObject().get(column.key()))
        .mapToInt(value -> Figures.longestIn(words(column, value)))
        .max()
        .orElse(0);
  }

  private void grid(List<Field> columns, List<JsonElement> rows, boolean isNumbered)
      throws IOException {
    put("<table><thead><tr>" + (isNumbered ? "<th>#</th>" : ""));
    for (Field column : columns) {
      put("<th>" + text(headingOf(column)) + "</th>");
    }
    put("</tr></thead>\n");
    for (int row = 0; row < rows.size(); row++) {
      put("<tr>" + (isNumbered ? "<td style=\"white-space: nowrap\">" + (row + 1) + "</td>" : ""));
      for (Field column : columns) {
        JsonElement value = rows.get(row).getAsJsonObject().get(column.key());
        String words = version > 2 ? words(column, value) : "";
        if (words.isEmpty()) {
          put("<td>");
          value(column, value);
        } else {
          put(
              Figures.cellOf(words)
                  + "<bdi>"
                  + Figures.keptWhole(words, IssuedPage::escape)
                  + "</bdi>");
        }
        put("</td>");
      }
      put("</tr>\n");
    }
    put("</table>");
  }

  private static String headingOf(Field column) {
    return column.title() + (column.unit().isEmpty() ? "" : " (" + column.unit() + ")");
  }

  /** The least width of the headings, if they break only at spaces. */
  private static int lettersAcross(List<Field> columns) {
    return columns.stream()
        .map(column -> Arrays.stream(headingOf(column).split(" ", -1)))
        .mapToInt(words -> 1 + words.mapToInt(String::length).max().orElse(0))
        .sum();
  }

  /**
   * Ids with no letter among them may be a date and a count, though they look as if they were made.
   */
  private static boolean areNumberedByHand(List<JsonElement> rows) {
    List<String> ids =
        rows.stream()
            .map(row -> row.getAsJsonObject().get("id"))
            .filter(id -> !isBlank(id))
            .map(id -> id.isJsonPrimitive() ? id.getAsString() : id.toString())
            .collect(toList());
    return !ids.isEmpty()
        && (!ids.stream().allMatch(id -> MADE_ID.matcher(id).matches())
            || ids.stream().allMatch(id -> NUMBER.matcher(id).matches()));
  }

  /** The form's fields, and then one for each other key in these objects. */
  private List<Field> withOthers(List<Field> known, List<JsonElement> objects) {
    Map<String, Field> all = new LinkedHashMap<>();
    for (Field field : known) {
      if (showsBlanks
          || objects.stream().anyMatch(each -> each.getAsJsonObject().has(field.key()))) {
        all.put(field.key(), field);
      }
    }
    for (JsonElement object : objects) {
      object.getAsJsonObject().keySet().forEach(key -> all.computeIfAbsent(key, IssuedPage::plain));
    }
    return new ArrayList<>(all.values());
  }

  private static Field plain(String key) {
    return new Field(
        key,
        Kind.LINE,
        key,
        "",
        "",
        null,
        null,
        List.of(),
        null,
        false,
        false,
        false,
        "",
        List.of(),
        Form.Marks.NONE);
  }

  private static boolean isBlank(@Nullable JsonElement value) {
    return value == null
        || value.isJsonNull()
        || value.equals(new JsonArray())
        || value.equals(new JsonPrimitive(""));
  }

  private void value(Field field, @Nullable JsonElement value) throws IOException {
    if (value == null || isBlank(value)) {
      put(BLANK);
    } else if (field.kind() == Kind.PHOTOS && value instanceof JsonArray names) {
      for (JsonElement name : names) {
        attachment(
            name.isJsonPrimitive() ? Attachments.listed(name.getAsString()) : Json.print(name));
      }
    } else if (value instanceof JsonPrimitive tick && tick.isBoolean()) {
      put(tick.getAsBoolean() ? "Yes" : "No");
    } else {
      String words = words(field, value);
      put(
          outline == null
              ? text(words)
              : "<bdi>" + Figures.keptWhole(words, IssuedPage::escape) + "</bdi>");
    }
  }

  /** What shows of a value. It is empty for a blank, photos and a tick. */
  private static String words(Field field, @Nullable JsonElement value) {
    if (value == null
        || isBlank(value)
        || (field.kind() == Kind.PHOTOS && value.isJsonArray())
        || (value instanceof JsonPrimitive tick && tick.isBoolean())) {
      return "";
    } else if (field.kind() == Kind.CHOICES && value instanceof JsonArray chosen) {
      return chosen.asList().stream()
          .map(choice -> words(field, choice))
          .distinct()
          .collect(joining(", "));
    } else if (!value.isJsonPrimitive()) {
      return Json.print(value);
    }
    return field.choices().stream()
        .filter(choice -> choice.value().equals(value.getAsString()))
        .map(Form.Choice::label)
        .findFirst()
        .orElse(value.getAsString());
  }

  private void attachment(String name) throws IOException {
    Content.Attached file = unshown.remove(name);
    mentioned.add(name);
    String caption = captionOf(name);
    String type = PICTURES.get(name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT));
    Integer index = originals.get(name);
    if (outline != null && index != null) {
      // A preview is a picture, whatever its file is.
      type = file != null && file.size() != outline.originals().get(index).size() ? "jpeg" : type;
    }
    put("<figure>");
    if (file != null) {
      put(
          type == null
              ? "<a download=\""
                  + escape(caption)
                  + "\" href=\"data:application/octet-stream;base64,"
              : "<img alt=\"\" src=\"data:image/" + type + ";base64,");
      embedder.embed(file);
      put(type == null ? "\">Save the file</a>" : "\">");
    }
    put("<figcaption>" + (index == null ? "" : numberOf(index) + " "));
    put(text(caption) + "</figcaption></figure>");
  }

  /** Of the original with this index. */
  public static String numberOf(int index) {
    return String.format(Locale.ROOT, "%04d", index + 1);
  }

  /** The app puts a time and a random number before a photo's name. */
  public static String captionOf(String name) {
    return name.replaceFirst("^[0-9]{13}-[0-9a-f]{4} ", "");
  }

  /** Isolated, so that no direction mark in it can reorder the text around it. */
  private static String text(String text) {
    return "<bdi>" + escape(text) + "</bdi>";
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }

  private void put(String html) throws IOException {
    out.write(html.getBytes(UTF_8));
  }
}
