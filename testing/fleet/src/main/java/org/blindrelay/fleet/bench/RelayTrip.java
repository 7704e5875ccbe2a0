package org.blindrelay.fleet.bench;

import com.google.gson.JsonObject;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;

/**
 * One device's edits on their way to another, in a new space. The writer starts with its edits
 * committed but not sealed. The reader has never synced, so its download includes grant and key.
 */
final class RelayTrip implements AutoCloseable {
  static final int CHANGES = 2000;
  static final int DOCUMENTS = 100;
  private static final int FIELDS = 50;

  /** Twenty characters in base 64. */
  private static final int VALUE_RANDOM_BYTES = 15;

  private final Sandbox sandbox;
  private final String space;
  private final Device writer;
  private final Device reader;
  private final List<JsonObject> expected = new ArrayList<>();
  private final List<JsonObject> read = new ArrayList<>();

  /** Does all that is not timed. */
  RelayTrip(Sandbox sandbox, int number, DeviceOptions options) {
    this.sandbox = sandbox;
    this.space = "space-" + number;
    this.writer = sandbox.enrol("writer-" + number, options);
    this.reader = sandbox.enrol("reader-" + number, options);
    synchronized (sandbox.admin()) {
      sandbox
          .admin()
          .createSpace(space)
          .add(Map.of("writer-" + number, Role.WRITER, "reader-" + number, Role.READER));
      Sandbox.sync(sandbox.admin(), SyncOptions.defaults().withAccessOnly(true));
    }
    Sandbox.sync(writer, SyncOptions.defaults());
    edit(writer.space(space), new SecureRandom());
  }

  SyncResult upload() {
    SyncResult result = Sandbox.sync(writer, SyncOptions.defaults());
    check(result.changesSent() == CHANGES, "the writer sent " + result.changesSent() + " changes");
    return result;
  }

  /** Syncs the reader, and reads every document. */
  SyncResult download() {
    SyncResult result = Sandbox.sync(reader, SyncOptions.defaults());
    Space received = reader.space(space);
    for (int i = 0; i < DOCUMENTS; i++) {
      read.add(received.document(documentName(i)).read());
    }
    check(
        result.changesReceived() == CHANGES,
        "the reader received " + result.changesReceived() + " changes");
    return result;
  }

  Hash spaceId() {
    return writer.space(space).id();
  }

  /** Valid after the upload. */
  List<Hash> bundles() {
    return Sandbox.bundles(writer.space(space));
  }

  void checkValues() {
    check(writer.status().unackedChanges() == 0, "the writer still has unacked changes");
    check(expected.equals(read), "the reader shows wrong values");
  }

  @Override
  public void close() {
    sandbox.discard(writer);
    sandbox.discard(reader);
  }

  private void edit(Space target, Random random) {
    for (int i = 0; i < DOCUMENTS; i++) {
      expected.add(new JsonObject());
    }
    byte[] bytes = new byte[VALUE_RANDOM_BYTES];
    for (int i = 0; i < CHANGES; i++) {
      String field = String.format(Locale.ROOT, "field%03d", random.nextInt(FIELDS));
      random.nextBytes(bytes);
      String value = Base64.getEncoder().encodeToString(bytes);
      target.document(documentName(i % DOCUMENTS)).edit(tx -> tx.set("/" + field, value));
      expected.get(i % DOCUMENTS).addProperty(field, value);
    }
  }

  private static String documentName(int number) {
    return "report-" + number;
  }

  private void check(boolean condition, String problem) {
    if (!condition) {
      throw new BlindrelayException("the benchmark is void: in " + space + ", " + problem);
    }
  }
}
