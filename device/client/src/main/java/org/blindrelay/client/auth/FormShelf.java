package org.blindrelay.client.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toList;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.blindrelay.client.Form;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.bouncycastle.util.io.Streams;

/**
 * The forms that every new space gets. They are {@link Facts} of the directory, compressed and in
 * pieces, and so count as long as their administrator's word does. Needs the lock.
 */
public final class FormShelf {
  private static final int PIECE_CHARACTERS = 60_000;

  private final Staffing staffing;

  public FormShelf(AuthContext auth) {
    this.staffing = auth.staffing;
  }

  /** Takes the place of any other of its name. */
  public void put(Form form) {
    staffing.whole();
    Fact entry = new Fact(Fact.Kind.FORM, form.name(), "");
    if (schemaOf(entry).equals(Optional.of(form.schema()))) {
      return;
    }
    String text = Base64.getEncoder().encodeToString(compressed(form.schema()));
    List<String> hashes = new ArrayList<>();
    for (int from = 0; from < text.length(); from += PIECE_CHARACTERS) {
      String piece = text.substring(from, Math.min(text.length(), from + PIECE_CHARACTERS));
      String hash = new Encoder().string(piece).hash().toString();
      staffing.state(Map.of(new Fact(Fact.Kind.FORM_PIECE, hash, ""), piece));
      hashes.add(hash);
    }
    staffing.state(Map.of(entry, String.join(" ", hashes)));
  }

  /** Returns whether it had the form with this id or name. */
  public boolean remove(String idOrName) {
    for (Form form : list()) {
      if (form.id().equals(idOrName) || form.name().equals(idOrName)) {
        staffing.state(Map.of(new Fact(Fact.Kind.FORM, form.name(), ""), ""));
        return true;
      }
    }
    return false;
  }

  /**
   * In order of name. Throws unless this is an administrator that can read all of the directory.
   */
  public List<Form> list() {
    return forms(staffing.whole());
  }

  /** Those that can be read here. */
  public List<Form> forms() {
    return forms(staffing.known());
  }

  private List<Form> forms(Personnel now) {
    return now.stored.holding(Fact.Kind.FORM).stream()
        .map(entry -> FormParser.parse(schemaOf(entry).orElseThrow(() -> incomplete(entry))))
        .collect(toList());
  }

  private static BlindrelayException incomplete(Fact entry) {
    return new BlindrelayException(
        ("This device lacks a part of the form " + Names.shown(entry.subject()))
            + ". Sync, or publish it to all spaces again.");
  }

  private Optional<String> schemaOf(Fact entry) {
    Facts stored = staffing.known().stored;
    StringBuilder text = new StringBuilder();
    for (String hash : stored.get(entry).split(" ", -1)) {
      text.append(stored.get(new Fact(Fact.Kind.FORM_PIECE, hash, "")));
    }
    try (InputStream in =
        new GZIPInputStream(
            new ByteArrayInputStream(Base64.getDecoder().decode(text.toString())))) {
      return Optional.of(new String(Streams.readAllLimited(in, Form.MAX_BYTES), UTF_8));
    } catch (IOException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static byte[] compressed(String schema) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(schema.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
