package org.blindrelay.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.chaos.record.Event.Read;
import org.blindrelay.chaos.record.Event.Refused;
import org.blindrelay.chaos.record.Event.Wrote;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;
import org.bouncycastle.crypto.digests.SHA256Digest;

/**
 * Writes and reads the load's documents. Every change leaves a unique token that nothing removes: a
 * key under {@code /log}, or an attachment's name and digest. The rest of an edit is there to
 * conflict. Thread-safe.
 */
final class Reports {
  private static final int MAX_ATTACHMENT_BYTES = 200_000;
  private static final int ATTACHMENTS_PER_BACKLOG = 64;

  /** More than travels with the text. */
  private static final int BACKLOG_BYTES = 4_500_000;

  private static final int LARGE_EDIT_BYTES = 150_000;
  private static final int PREVIEW_FRACTION = 100;
  private static final int DIGEST_BYTES = 12;

  /** One device's copy of a report. */
  record Copy(String device, String space, Document document) {
    static Copy of(Tablet tablet, String spaceName, Space space, int number) {
      return new Copy(tablet.name, spaceName, space.document("report-" + number));
    }
  }

  private final RecordFile record;
  private final AtomicLong tokens;

  /** By name. Until the last reading, one stands in for an attachment that has yet to arrive. */
  private final Map<String, String> attachmentTokens = new ConcurrentHashMap<>();

  Reports(RecordFile record) {
    this.record = record;
    record.events(Wrote.class).stream()
        .map(Wrote::token)
        .filter(token -> token.contains(":"))
        .forEach(token -> attachmentTokens.put(token.substring(0, token.indexOf(':')), token));
    this.tokens =
        new AtomicLong(
            record.events(Wrote.class).size() + (long) record.events(Refused.class).size());
  }

  void create(Copy copy) {
    edit(
        copy,
        tx -> {
          tx.set("/tally", new JsonPrimitive(1));
          tx.set("/notes", "start");
        });
  }

  void edit(Copy copy, Random random) {
    int choice = random.nextInt(Integer.MAX_VALUE);
    edit(
        copy,
        tx -> {
          tx.increment("/tally", 1);
          tx.set("/frames/" + choice % 3 + "/by", copy.device);
          int length = tx.length("/notes");
          int at = choice % (length + 1);
          tx.splice("/notes", at, Math.min(choice % 4, length - at), choice % 100 + " ");
        });
  }

  /** Makes edits of about so many bytes, which leave the document as small as it was. */
  void editMuch(Copy copy, int bytes, Random random) {
    Consumer<Transaction> count = tx -> tx.increment("/tally", 1);
    byte[] noise = new byte[LARGE_EDIT_BYTES / 2];
    for (int made = 0; made < bytes; made += LARGE_EDIT_BYTES) {
      random.nextBytes(noise);
      edit(copy, count.andThen(tx -> tx.set("/scan", HexFormat.of().formatHex(noise))));
      edit(copy, count.andThen(tx -> tx.remove("/scan")));
    }
  }

  void attach(Copy copy, Random random) {
    int bytes = random.nextInt(MAX_ATTACHMENT_BYTES);
    attach(copy, bytes % ATTACHMENTS_PER_BACKLOG == 0 ? BACKLOG_BYTES : bytes, random);
  }

  void attach(Copy copy, int bytes, Random random) {
    byte[] content = new byte[bytes];
    random.nextBytes(content);
    String name = nextToken();
    String token = attachmentToken(name, content);
    attachmentTokens.put(name, token);
    byte[] preview = Arrays.copyOf(content, bytes % 2 * bytes / PREVIEW_FRACTION);
    write(
        copy,
        token,
        0,
        () -> copy.document.attach(name, new ByteArrayInputStream(content), preview));
  }

  Read read(Copy copy, boolean last) {
    Document document = copy.document;
    JsonObject value = document.exists() ? document.read() : new JsonObject();
    List<String> shown = new ArrayList<>();
    if (value.has("log")) {
      shown.addAll(value.getAsJsonObject("log").keySet());
      for (String name : document.attachments()) {
        shown.add(
            last || document.isDownloaded(name)
                ? readToken(document, name)
                : attachmentTokens.getOrDefault(name, name));
      }
    }
    return new Read(
        record.now(),
        copy.device,
        copy.space,
        document.name(),
        shown,
        value.has("tally") ? value.get("tally").getAsLong() : 0,
        digest((document.exists() ? document.json() : "").getBytes(UTF_8)),
        mayLackEdits(document),
        document.warnings().stream().anyMatch(Reports::tellsOfHeldEdits),
        last);
  }

  /** Whether the device says that it may show less than it holds, held edits apart. */
  static boolean isInDoubt(Document document) {
    return !document.warnings().stream().allMatch(Reports::tellsOfHeldEdits);
  }

  /** Edits that may yet be held show alike on all devices with the same records. */
  private static boolean mayLackEdits(Document document) {
    return document.warnings().stream()
        .anyMatch(one -> !tellsOfHeldEdits(one) && !one.contains("may have been made after"));
  }

  private static boolean tellsOfHeldEdits(String warning) {
    return warning.contains("held");
  }

  private void edit(Copy copy, Consumer<Transaction> rest) {
    String token = nextToken();
    Consumer<Transaction> whole = rest.andThen(tx -> tx.set("/log/" + token, copy.device));
    write(copy, token, 1, () -> copy.document.edit(whole));
  }

  private void write(Copy copy, String token, int tally, Supplier<Hash> call) {
    long at = record.now();
    String change = call.get().toString();
    record.add(new Wrote(at, copy.device, copy.space, copy.document.name(), change, token, tally));
  }

  private String nextToken() {
    return "t" + tokens.incrementAndGet();
  }

  private static String readToken(Document document, String name) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    document.attachment(name, content);
    return attachmentToken(name, content.toByteArray());
  }

  private static String attachmentToken(String name, byte[] content) {
    return name + ":" + digest(content);
  }

  private static String digest(byte[] bytes) {
    SHA256Digest sha = new SHA256Digest();
    sha.update(bytes, 0, bytes.length);
    byte[] digest = new byte[sha.getDigestSize()];
    sha.doFinal(digest, 0);
    return HexFormat.of().formatHex(digest, 0, DIGEST_BYTES);
  }
}
