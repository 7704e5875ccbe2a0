package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Topic;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.AskContents;
import org.blindrelay.wire.Contents;

/**
 * Lists a space's documents by id, for a device that has yet to read its log. It needs no keys, and
 * no page costs more for a longer history.
 */
public final class SpaceContents {
  private static final int MAX_DOCUMENTS = 2048;
  private static final int MAX_ITEMS = 4096;
  private static final int MAX_BYTES = 2 << 20;

  private SpaceContents() {}

  /** The documents that a page names. */
  public static List<Topic> documentsOf(Contents page) {
    ByteString ids = page.getDocuments();
    check(ids.size() % Topic.BYTES == 0, "a list of documents is malformed");
    List<Topic> documents = new ArrayList<>();
    for (int at = 0; at < ids.size(); at += Topic.BYTES) {
      documents.add(Topic.fromBytes(ids.substring(at, at + Topic.BYTES).toByteArray()));
    }
    return documents;
  }

  static Contents.Builder list(VerifiedStore verifiedStore, SpaceStore space, AskContents ask) {
    return ask.getAfter().isEmpty() ? lastChanged(verifiedStore, space, ask) : byId(space, ask);
  }

  private static Contents.Builder byId(SpaceStore space, AskContents ask) {
    List<Topic> page =
        space.topicsAfter(Topic.fromBytes(ask.getAfter().toByteArray()), MAX_DOCUMENTS);
    return page == null
        ? Contents.newBuilder().setMore(true)
        : pageOf(page).setMore(page.size() == MAX_DOCUMENTS);
  }

  private static Contents.Builder lastChanged(
      VerifiedStore verifiedStore, SpaceStore space, AskContents ask) {
    boolean passes = ask.hasSince() && space.passes(Wire.cursor(ask.getSince()));
    long floor = passes ? ask.getSince().getPosition() : 0;
    long end = space.end().position();
    long at = ask.getBefore() > 0 && ask.getBefore() <= end ? ask.getBefore() - 1 : end;
    long first = Math.max(floor, at - MAX_ITEMS);
    List<LogEntry> entries = space.log(first, (int) Math.max(0, at - first));
    Set<Topic> documents = new LinkedHashSet<>();
    for (long bytes = 0;
        at > first && bytes < MAX_BYTES && documents.size() < MAX_DOCUMENTS;
        at--) {
      LogEntry entry = entries.get((int) (at - first - 1));
      bytes += entry.bytes();
      if (verifiedStore.item(space.id(), at) instanceof Bundle bundle) {
        documents.addAll(bundle.topics());
      }
    }
    return pageOf(documents).setMore(at > floor).setBefore(at + 1).setPasses(passes);
  }

  private static Contents.Builder pageOf(Iterable<Topic> documents) {
    Encoder ids = new Encoder();
    documents.forEach(ids::id);
    return Contents.newBuilder().setDocuments(Wire.bytes(ids.toBytes()));
  }
}
