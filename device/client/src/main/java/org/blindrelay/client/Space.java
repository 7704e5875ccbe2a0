package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonObject;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Membership;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.coverage.AttachmentPolicies;
import org.blindrelay.client.documents.CarryOver;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.lines.Exporter;
import org.blindrelay.client.lines.Importer;
import org.blindrelay.client.query.NameList;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.MemberRemoval;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Documents shared by the same devices. Every call works offline, {@link #withdrawApprover} and
 * {@link #freeStorage} only {@link #withoutSync}, and is durable on this device when it returns;
 * other devices learn of it through syncs. Thread-safe.
 */
public final class Space implements Searchable {
  private final Core core;
  private final Queries queries;
  private final Hash id;
  private final Supplier<String> name;

  /** Null {@link #withoutSync}. */
  private final @Nullable Presence syncFirst;

  Space(Core core, Queries queries, Hash id, Supplier<String> name, @Nullable Presence syncFirst) {
    this.core = core;
    this.queries = queries;
    this.id = id;
    this.name = name;
    this.syncFirst = syncFirst;
  }

  /** The same on every device and, unlike the name, known to the host. */
  public Hash id() {
    return id;
  }

  /** Unique on this device: a second space of the same name is called {@code name~id} here. */
  public String name() {
    return name.get();
  }

  /** This device's role, or null if it was removed. */
  public @Nullable Role role() {
    return core.with(
            parts -> {
              SpaceState state = parts.spaces().current(id);
              return Optional.ofNullable(state == null ? null : state.role());
            })
        .orElse(null);
  }

  /** The document with that name, which need not exist yet. */
  public Document document(String documentName) {
    return core.documents().document(core, id, documentName);
  }

  /**
   * Creates a report from an earlier one, whole or not at all, with the fields, rows and photos
   * that its form carries over. It is refused if the earlier one has a conflict, or is not here in
   * full.
   *
   * @param start goes on top of the form's defaults and of what is carried, and its rows follow the
   *     carried ones. Unless that names a form under {@link Form#KEY}, it gets the latest version
   *     of the earlier report's.
   */
  public CarriedOver startFrom(String documentName, String sourceName, JsonObject start) {
    return startFrom(documentName, sourceName, start, photo -> {});
  }

  /** The same, which first gives {@code fetch} the name of each photo that is not on the device. */
  public CarriedOver startFrom(
      String documentName, String sourceName, JsonObject start, Consumer<String> fetch) {
    return new CarryOver(core, id).start(documentName, sourceName, start, fetch);
  }

  /** The forms that its admins have published. */
  public Forms forms() {
    return new StoredForms(core.documents(), core, id);
  }

  /** Destroys documents for good. */
  public Erasures erasures() {
    return new Erasures(core, id);
  }

  /** Imports and exports CSV. */
  public Spreadsheets spreadsheets() {
    return new Spreadsheets(core, this, false);
  }

  /** The names of the documents, in order of code point. Throws if they do not fit the heap. */
  public List<String> documents() {
    return queries.names(id);
  }

  /** The same for any number of them. The reader may call the device. */
  public void documents(Consumer<String> reader) {
    queries.eachName(id).forEachRemaining(reader);
  }

  /** The names of the deleted documents, the one that changed last first. It reads the feed. */
  public List<String> deletedDocuments() {
    NameList gone = new NameList();
    Changes page = null;
    do {
      page = changes(page == null ? null : page.token(), Changes.MAX_LIMIT);
      page.documents().stream()
          .filter(each -> !each.exists())
          .forEach(each -> gone.add(each.name()));
    } while (page.more());
    Collections.reverse(gone.names());
    // A document whose edits are all held does not exist either.
    return gone.names().stream()
        .distinct()
        .filter(each -> document(each).isDeleted())
        .collect(toList());
  }

  /** The names of the documents with held edits, even of those that have no other edit. */
  public List<String> heldDocuments() {
    return queries.withHeldEdits(id);
  }

  @Override
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>(missingEdits());
    warnings.addAll(hiddenEdits());
    return warnings;
  }

  List<String> hiddenEdits() {
    return queries.hiddenEdits(id);
  }

  List<String> missingEdits() {
    return queries.warnings(id);
  }

  @Override
  public void declare(Index index) {
    queries.declare(id, index);
    queries.indexSoon();
  }

  @Override
  public void dropIndex(String indexName) {
    queries.drop(id, indexName);
  }

  @Override
  public List<Index> indexes() {
    return queries.indexes(id);
  }

  @Override
  public QueryResult query(Query query) {
    return queries.query(id, query);
  }

  @Override
  public List<Group> countBy(String indexName, Filter filter) {
    return queries.countBy(id, indexName, filter);
  }

  @Override
  public boolean passes(Filter filter, String spaceName, String documentName, JsonObject value) {
    return queries.passes(id, filter, spaceName, documentName, value);
  }

  @Override
  public Watch watch(Query query, Listener<QueryResult> listener) {
    return queries.watch(id, query, listener);
  }

  /**
   * The documents that have changed: by edits here or elsewhere, by edits being held or admitted,
   * or in their status.
   *
   * @param token from an earlier page, or null for every document that there has been
   * @param limit from 1 to {@link Changes#MAX_LIMIT}
   */
  public Changes changes(@Nullable String token, int limit) {
    return queries.changes(id, token, limit);
  }

  /** Tells the listener of all {@link #changes} after this call. */
  public Watch listen(Listener<Changes> listener) {
    return queries.listen(id, listener);
  }

  /** The same from a token on, or with null from the beginning. */
  public Watch listen(@Nullable String token, Listener<Changes> listener) {
    return queries.listen(id, token, listener);
  }

  /**
   * Writes the documents' present values and attachments as JSON Lines, unencrypted. It does not
   * close the stream.
   */
  public ExportResult exportJsonLines(OutputStream out) {
    Iterator<String> names = queries.eachName(id);
    return new Exporter(core, id, out).run(names, queries.warnings(id), queries.hiddenEdits(id));
  }

  /**
   * Adds the documents of a stream of JSON Lines, each whole or not at all. A bad line is reported,
   * and the rest are still imported; for all or nothing, {@linkplain ImportOptions#withCheckOnly
   * check} first. It does not close the stream.
   */
  public ImportResult importJsonLines(InputStream in, ImportOptions options) {
    return new Importer(core, id, in, options).run();
  }

  /**
   * Gives an enrolled device a role, or changes its role. It can then read the whole history. A
   * lower role keeps all of its work that is saved by the time this device has synced the change.
   */
  public void add(String deviceName, Role role) {
    add(Map.of(deviceName, role));
  }

  /** The same for many devices, at a fraction of the cost. A wrong name refuses them all. */
  public void add(Map<String, Role> roles) {
    core.grant(id, roles);
  }

  /**
   * The same for a list that several admins apply. It records nothing for a device that has its
   * role already, which therefore goes on depending on the admin who gave it.
   */
  public void addMissing(Map<String, Role> roles) {
    core.run(() -> membership().addMissing(roles));
  }

  /**
   * Removes a device and starts a key epoch that it cannot read. Those of its edits that this
   * device has not seen become {@linkplain #held held}, so it first tries to sync, for up to 10 s.
   * A device whose grant that sync would send is removed before it. It throws where no sync can
   * run, as in a sync listener, and for a revoked device that no sync has removed yet.
   *
   * @return false if saved edits may be held, as when that sync failed. The device is removed all
   *     the same, so look for held edits after the next sync.
   */
  public boolean remove(String deviceName) {
    return remove(List.of(deviceName), false);
  }

  /**
   * Removes several devices at once.
   *
   * @param erase whether to ask them to erase the space when they learn of it
   */
  public boolean remove(Collection<String> deviceNames, boolean erase) {
    return syncAndRemove(deviceNames, erase, false);
  }

  /** The same for admins who may backdate removals. Those that they made at sea are ignored too. */
  public boolean removeHostile(Collection<String> deviceNames, boolean erase) {
    return syncAndRemove(deviceNames, erase, true);
  }

  /** The same space, whose removals, withdrawals and freeing do not sync first. */
  public Space withoutSync() {
    return new Space(core, queries, id, name, null);
  }

  private boolean syncAndRemove(Collection<String> deviceNames, boolean erase, boolean areHostile) {
    MemberRemoval removal = new MemberRemoval(core, id, erase, areHostile);
    if (syncFirst == null) {
      removal.runWithoutSync(deviceNames);
      return true;
    }
    return removal.run(deviceNames, () -> syncFirst.trySync(id));
  }

  /** Lets a writer {@linkplain SignOffs sign reports off}, as admins may. The host is not told. */
  public void appointApprover(String deviceName) {
    core.run(() -> Approvals.set(core.workspace(), id, deviceName, true));
  }

  /**
   * Ends that, after a sync like that of {@link #remove}. Its sign-offs that this device has not
   * seen stop counting, and nothing admits them. So it throws if that sync fails.
   */
  public void withdrawApprover(String deviceName) {
    if (syncFirst != null && !syncFirst.trySync(id)) {
      throw new BlindrelayException(
          "this device could not sync, so saved sign-offs might stop counting; nothing was changed."
              + " Try again, or use withoutSync() (in the local API, ?offline=true)");
    }
    core.run(() -> Approvals.set(core.workspace(), id, deviceName, false));
  }

  /** Whether this device may sign off the space's reports. */
  public boolean maySign() {
    return role() != null
        && core.transact(() -> core.keyring().approvals().maySign(id, core.signer().publicKey()));
  }

  /** The names of the appointed approvers, in order. */
  public List<String> approvers() {
    return core.transact(
        () ->
            core.keyring().approvals().appointed(id).stream()
                .map(device -> core.keyring().deviceName(id, device))
                .sorted()
                .collect(toList()));
  }

  /** The current members, in order of name. The recovery key is not listed. */
  public List<Member> members() {
    return core.transact(() -> membership().members());
  }

  /** The edits that are without effect because their authors were removed, oldest first. */
  public List<HeldEdits> held() {
    core.seal();
    return core.with(parts -> parts.withoutEffect(id, membership().held()));
  }

  /** Those of one device. Throws if another has ever had its name in the space. */
  public List<HeldEdits> heldBy(String deviceName) {
    core.seal();
    return core.with(parts -> parts.withoutEffect(id, membership().heldBy(deviceName)));
  }

  /** What a held bundle would do: one line for each change, with its document and its edits. */
  public List<String> inspect(Hash bundle) {
    return core.with(parts -> parts.describe(id, bundle));
  }

  /**
   * Deletes this device's copy of a space from which it was removed.
   *
   * @param force whether to go ahead even if that destroys changes that were never saved
   */
  public void erase(boolean force) {
    core.run(() -> core.workspace().erasure().erase(id, force));
  }

  /** Whether syncs download its documents. See {@link #unfollow}. */
  public boolean isFollowed() {
    return core.transact(() -> core.following().coverage().isFollowed(id));
  }

  /**
   * Stops downloading this space's documents. What is here can still be read, but not edited. Work
   * that waits is still uploaded, and grants, removals and keys still arrive.
   */
  public void unfollow() {
    core.run(() -> core.keyring().setFollowed(id, false));
  }

  /** Undoes {@link #unfollow} and {@link #freeStorage}: the next sync brings everything back. */
  public void follow() {
    core.run(() -> core.keyring().setFollowed(id, true));
  }

  /**
   * Unfollows the space, and deletes this device's copy of its documents. Refuses while it holds
   * work, this device's or a shipmate's, that no complete sync has covered. It syncs first, since
   * the cluster may have lost what the last sync saw there, and throws if that fails.
   */
  public void freeStorage() {
    if (syncFirst != null && !syncFirst.trySyncWithoutHistories()) {
      throw new BlindrelayException(
          "this device could not sync, so it may hold the last copy of saved work, and nothing was"
              + " deleted. Try again, or use withoutSync()");
    }
    core.run(() -> core.workspace().eviction(id).run());
  }

  public AttachmentPolicy attachmentPolicy() {
    return AttachmentPolicies.get(core, id, Topic.ACCESS);
  }

  /** Says which of its attachments this device downloads and keeps, from the next sync on. */
  public void setAttachmentPolicy(AttachmentPolicy policy) {
    AttachmentPolicies.set(core, id, Topic.ACCESS, policy);
  }

  /** Gives effect to held bundles, on every device. Needs the admin role. */
  public void admit(Collection<Hash> bundles) {
    core.run(() -> core.workspace().admit(id, bundles));
  }

  /**
   * Admits all that is held, and returns it. That includes the bundles which only repeat edits in
   * effect: {@link #held} leaves them out, but their removed author may lack the other copy.
   */
  public List<HeldEdits> admitAll() {
    core.seal();
    return core.with(
        parts -> {
          List<HeldEdits> all = membership().held();
          List<HeldEdits> shown = parts.withoutEffect(id, all);
          parts.admit(id, all.stream().map(HeldEdits::bundle).collect(toList()));
          return shown;
        });
  }

  /** These held bundles, and those with the earlier parts of their imports. */
  public Set<Hash> neededToAdmit(Collection<Hash> bundles) {
    return core.transact(() -> core.workspace().withEarlierPieces(id, bundles));
  }

  /** How many bundles, access records and snapshots have arrived on this device. */
  public long itemCount() {
    return core.transact(() -> core.verifiedStore().store().space(id).end().position());
  }

  /** Visits those items in order of arrival, for audits. The visitor must not edit. */
  public void inventory(Consumer<Item> visitor) {
    inventory(0, visitor);
  }

  /** The same, leaving out the first {@code skipped}, as counted by {@link #itemCount}. */
  public void inventory(long skipped, Consumer<Item> visitor) {
    core.run(() -> core.workspace().inventory(id, skipped, visitor));
  }

  private Membership membership() {
    return core.workspace().membership(id);
  }
}
