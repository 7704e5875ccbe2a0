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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

  /** Makes it the latest of its name. */
  public void put(Form form) {
    List<Fact> namesakes = entries(staffing.whole());
    namesakes.removeIf(entry -> !nameOf(entry).equals(form.name()));
    if (!namesakes.isEmpty()
        && schemaOf(namesakes.get(namesakes.size() - 1)).equals(Optional.of(form.schema()))) {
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
    int number =
        1 + entries(staffing.known()).stream().mapToInt(FormShelf::numberOf).max().orElse(0);
    staffing.state(
        Map.of(
            new Fact(Fact.Kind.FORM, form.id(), String.valueOf(number)), String.join(" ", hashes)));
  }

  /** Returns whether it had a version with this id or name. */
  public boolean remove(String idOrName) {
    Map<Fact, String> ended = new HashMap<>();
    entries(staffing.whole()).stream()
        .filter(entry -> entry.subject().equals(idOrName) || nameOf(entry).equals(idOrName))
        .forEach(entry -> ended.put(entry, ""));
    staffing.state(ended);
    return !ended.isEmpty();
  }

  /** Every version that is not retired, the latest last. */
  private static List<Fact> entries(Personnel now) {
    List<Fact> all = new ArrayList<>(now.stored.holding(Fact.Kind.FORM));
    all.sort(Comparator.comparingInt(FormShelf::numberOf));
    return all;
  }

  private static int numberOf(Fact entry) {
    return Integer.parseInt(entry.object());
  }

  private static String nameOf(Fact entry) {
    return entry.subject().split("@", -1)[0];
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
    Map<String, Fact> latest = new TreeMap<>();
    entries(now).forEach(entry -> latest.put(nameOf(entry), entry));
    return latest.values().stream()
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
