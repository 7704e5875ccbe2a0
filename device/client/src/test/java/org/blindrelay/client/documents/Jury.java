package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.merge.Json;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;

/**
 * Gives one set of items to many copies of an honest device, each in its own order and with its own
 * reads, restarts and local snapshots on the way, and demands that they agree and can work on.
 */
final class Jury {
  private static final int ORDERS = 4;

  private final Vandal vandal;
  private final Office office;
  private final Tablet blank;
  private final Tablet filler;

  Jury(Vandal vandal) {
    this.vandal = vandal;
    this.office = vandal.office;
    this.blank = Tablet.join(office, "juror");
    this.filler = Tablet.join(office, "filler");
    filler.pullFrom(vandal.honest);
    // Enough honest work that a juror saves a snapshot wherever in the order it falls.
    filler.count(1000);
  }

  /** Returns a juror that holds everything. */
  Tablet deliberate() {
    Map<Hash, Item> all = new LinkedHashMap<>();
    for (Core device : List.of(office.admin, vandal.honest.core, filler.core)) {
      Office.items(device, vandal.space).forEach(item -> all.put(item.id(), item));
    }
    vandal.signed.forEach(item -> all.put(item.id(), item));
    List<Item> items = new ArrayList<>(all.values());
    Tablet first = hear(items, 0);
    List<Object> verdict = view(first);
    assertThat(first.report().json()).isEqualTo(Json.print(replayed(first.report())));
    HistoryPageTest.assertPage(first.report(), 0, 20);
    Tablet juror = first;
    for (int order = 1; order < ORDERS; order++) {
      Collections.shuffle(items, vandal.random);
      juror = hear(items, 1.0 / order);
      assertThat(view(juror)).isEqualTo(verdict);
      juror.restart();
      assertThat(view(juror)).isEqualTo(verdict);
    }
    assertCanWork(juror.backup());
    return first;
  }

  /** Takes the first item whose needs it holds, again and again. */
  Tablet hear(List<Item> items, double readShare) {
    Tablet juror = blank.backup();
    List<Item> left = new ArrayList<>(items);
    for (int i = 0; i < left.size(); i++) {
      if (juror.core.verifiedStore().missingNeeds(left.get(i)).isEmpty()) {
        vandal.offer(left.remove(i), juror.core);
        i = -1;
        if (vandal.random.nextDouble() < readShare) {
          juror.report().heads();
          if (vandal.random.nextInt(3) == 0) {
            juror.restart();
          }
        }
      }
    }
    juror.core.afterDownload();
    juror.keepUp();
    return juror;
  }

  private List<Object> view(Tablet juror) {
    Core core = juror.core;
    Document report = juror.report();
    List<Object> view = new ArrayList<>(List.of(report.heads(), report.exists()));
    for (String name : new Queries(core).names(vandal.space)) {
      Document document = core.documents().document(core, vandal.space, name);
      view.addAll(List.of(name, document.json(), document.conflicts(), document.history()));
      for (String file : document.attachments()) {
        assertThatThrownBy(() -> document.attachment(file, OutputStream.nullOutputStream()))
            .isInstanceOf(BlindrelayException.class);
        view.add(file);
      }
    }
    view.add(core.with(parts -> parts.membership(vandal.space).members()));
    view.add(Set.copyOf(core.with(parts -> parts.membership(vandal.space).held())));
    view.add(Set.copyOf(core.status().notices()));
    return view;
  }

  /** Saves the whole form back, and passes that to a replica with only what it needs. */
  private void assertCanWork(Tablet juror) {
    JsonObject form = juror.report().read();
    form.addProperty("verdict", "sound");
    juror.report().put(form);
    List<Item> held = Office.items(juror.core, vandal.space);
    Set<Hash> needed = new HashSet<>(Set.of(held.get(held.size() - 1).id()));
    Deque<Item> upload = new ArrayDeque<>();
    for (int i = held.size() - 1; i >= 0; i--) {
      Item item = held.get(i);
      if (!item.isCache() && (item instanceof Statement || needed.contains(item.id()))) {
        needed.addAll(item.needs());
        upload.push(item);
      }
    }
    VerifiedStore replica =
        new VerifiedStore(new Store(new MemoryEngine(), 0), office.admin.organization());
    for (Item item : upload) {
      assertThat(replica.missingNeeds(item)).isEmpty();
      replica.admit(replica.verifier().verify(item), new Batch());
    }
    assertThat(hear(List.copyOf(upload), 0).report().read().keySet()).contains("verdict");
  }

  /** The present value, merged anew from the whole history. */
  static JsonObject replayed(Document document) {
    List<JsonObject> values = new ArrayList<>();
    document.readVersions(List.of(document.heads()), version -> values.add(version.value()));
    return values.get(0);
  }
}
