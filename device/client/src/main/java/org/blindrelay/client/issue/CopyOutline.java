package org.blindrelay.client.issue;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.client.IssuedReport.Original;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/**
 * What the customer's copy has in place of a schema: the headings that it needs, with no internal
 * field, rule or guidance, and the list of originals.
 *
 * @param form null for a report that names none
 * @param hasPaths see {@link Shown}
 */
public record CopyOutline(@Nullable Form form, List<Original> originals, boolean hasPaths) {
  /** No schema starts so. */
  private static final String PREFIX = "copy ";

  /** For {@link Content#schema}. */
  public String encode() {
    Encoder out = new Encoder().u8(form == null ? 0 : hasPaths ? 2 : 1);
    if (form != null) {
      write(form.fields(), out.string(form.id()).string(form.title()));
    }
    out.varint(originals.size());
    originals.forEach(file -> out.string(file.name()).varint(file.size()).id(file.commitment()));
    return PREFIX + Base64.getEncoder().encodeToString(out.toBytes());
  }

  private static void write(List<Field> all, Encoder out) {
    List<Field> fields = all.stream().filter(CopyOutline::isShown).collect(toList());
    out.varint(fields.size());
    for (Field field : fields) {
      out.string(field.key())
          .string(field.kind().name())
          .string(field.title())
          .string(field.unit());
      out.u8((field.conditional() ? 1 : 0) | (field.marks().finding() ? 2 : 0));
      out.varint(field.choices().size());
      field.choices().forEach(choice -> out.string(choice.value()).string(choice.label()));
      write(field.fields(), out);
    }
  }

  private static boolean isShown(Field field) {
    return !field.marks().internal();
  }

  /** Null unless that is the content of a copy. */
  static @Nullable CopyOutline in(Content content) {
    if (!content.schema().startsWith(PREFIX)) {
      return null;
    }
    Decoder in =
        new Decoder(Base64.getDecoder().decode(content.schema().substring(PREFIX.length())));
    int kind = in.varint(2);
    Form form = kind == 0 ? null : new Form(in.string(), "", in.string(), read(in, 0), "");
    List<Original> originals = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      originals.add(new Original(in.string(), in.varint(), in.hash()));
    }
    in.finish();
    return new CopyOutline(form, originals, kind == 2);
  }

  private static List<Field> read(Decoder in, int depth) {
    check(depth <= Json.MAX_DEPTH, "its form is nested too deeply");
    List<Field> fields = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      String key = in.string();
      Kind kind = Kind.valueOf(in.string());
      String title = in.string();
      String unit = in.string();
      int flags = in.varint(3);
      List<Form.Choice> choices = new ArrayList<>();
      for (int more = in.count(); more > 0; more--) {
        choices.add(new Form.Choice(in.string(), in.string()));
      }
      Form.Marks marks = new Form.Marks(false, (flags & 2) != 0, Form.Carry.AS_ABOVE, "");
      fields.add(
          new Field(
              key,
              kind,
              title,
              "",
              unit,
              null,
              null,
              choices,
              null,
              false,
              (flags & 1) != 0,
              false,
              "",
              read(in, depth + 1),
              marks));
    }
    return fields;
  }
}
