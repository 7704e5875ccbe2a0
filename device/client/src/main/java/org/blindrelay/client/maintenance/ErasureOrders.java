package org.blindrelay.client.maintenance;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.ErasurePlan;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.Upgrades;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.documents.ErasedDocuments;
import org.blindrelay.client.documents.ErasureSurvey;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.store.Batch;

/** Plans and signs one space's erasures. See {@link org.blindrelay.client.Erasures}. */
public final class ErasureOrders {
  private static final int DOCUMENTS_PER_RECORD = 1024;
  private static final int IDS_PER_RECORD = 2048;
  private static final int CODE_DIGITS = 16;

  private final AuthContext auth;
  private final ErasedDocuments erased;
  private final Hash space;
  private final Map<Topic, String> givenNames = new HashMap<>();

  public ErasureOrders(AuthContext auth, Documents documents, Hash space) {
    this.auth = auth;
    this.erased = documents.erased();
    this.space = space;
  }

  public void request(Collection<String> names) {
    if (names.isEmpty()) {
      throw new BlindrelayException("No document was named, so nothing was requested.");
    }
    for (List<Topic> some : Chunks.of(topics(names), DOCUMENTS_PER_RECORD)) {
      record(new Action.RequestErasure(new TreeSet<>(some), List.of()));
    }
  }

  public void withdraw(Collection<String> names) {
    SortedMap<Topic, SortedSet<Hash>> requested = requested();
    List<Topic> topics = topics(names);
    topics.removeIf(topic -> !requested.containsKey(topic));
    for (List<Topic> some : Chunks.of(topics, DOCUMENTS_PER_RECORD)) {
      for (List<Hash> requests : Chunks.of(requestsFor(some, requested), IDS_PER_RECORD)) {
        record(new Action.RequestErasure(new TreeSet<>(some), requests));
      }
    }
  }

  private void record(Action action) {
    auth.recorder.record(space, action, Wrapping.NONE, new Batch());
  }

  public ErasurePlan plan(Collection<String> names) {
    return describe(survey(names));
  }

  /** Throws, and names each, if some documents are more than the versions with these heads show. */
  public void requireAsJudged(Map<String, List<Hash>> judged) {
    requireWhole();
    List<String> doubts = new ArrayList<>();
    judged.forEach(
        (name, heads) -> {
          String doubt = erased.whyNotAsJudged(space, erased.named(space, name), heads);
          if (doubt != null) {
            doubts.add(Names.shown(name) + " " + doubt);
          }
        });
    if (!doubts.isEmpty()) {
      throw new BlindrelayException(
          ("In " + requireNonNull(auth.spaces.current(space)).label() + ", ")
              + String.join("; ", doubts)
              + ". Nothing was done. Sync and make the list again, or leave those out.");
    }
  }

  /** Whether anything is requested, or has come for an erased document. */
  public boolean isAnyPending() {
    return !topics(List.of()).isEmpty();
  }

  /** Signs with an unlocked kit. {@link AuthContext#carryOutErasures} then deletes the bytes. */
  public ErasurePlan confirm(Collection<String> names, String code, String recoveryJson) {
    Signer recovery = new DeviceSecrets(RecoveryKit.fromJson(recoveryJson).key()).signer();
    if (!recovery.publicKey().equals(auth.organization.recovery().id())) {
      throw new BlindrelayException(
          "That is another organization's recovery key. Nothing was erased.");
    }
    auth.recorder.authority(access(), Role.ADMIN);
    List<ErasureSurvey> surveys = survey(names);
    ErasurePlan plan = describe(surveys);
    if (!plan.code().equals(code)) {
      throw new BlindrelayException(
          "That is not the code of what would be destroyed now, so nothing was erased. Look at the"
              + " plan again.");
    }
    if (!surveys.isEmpty()) {
      Upgrades.publishFoundingLevel(auth, space);
    }
    SortedMap<Topic, SortedSet<Hash>> requested = requested();
    for (ErasureSurvey survey : surveys) {
      SortedSet<Topic> documents = new TreeSet<>(survey.amounts.keySet());
      Iterator<List<Hash>> requests =
          Chunks.of(requestsFor(documents, requested), IDS_PER_RECORD).iterator();
      Iterator<Action.Erased> items =
          survey.items.stream().flatMap(ErasureOrders::split).iterator();
      while (items.hasNext() || requests.hasNext()) {
        Action erase =
            new Action.Erase(
                documents, requests.hasNext() ? requests.next() : List.of(), take(items));
        auth.outbox.publish(
            AccessRecord.sign(space, recovery, space, List.of(), erase, Wrapping.NONE),
            new Batch());
      }
    }

    return plan;
  }

  /** A share that is full ends its record, so none lists an item twice. */
  private static Stream<Action.Erased> split(Action.Erased whole) {
    return whole.parts().isEmpty()
        ? Stream.of(whole)
        : Chunks.of(whole.parts(), IDS_PER_RECORD).stream()
            .map(parts -> new Action.Erased(whole.item(), whole.changes(), parts));
  }

  private static List<Action.Erased> take(Iterator<Action.Erased> items) {
    List<Action.Erased> some = new ArrayList<>();
    for (int ids = 0; ids < IDS_PER_RECORD && items.hasNext(); ) {
      Action.Erased next = items.next();
      some.add(next);
      ids += 2 + next.parts().size();
    }
    return some;
  }

  private void requireWhole() {
    String behind = auth.coverage.whyBehind(space);
    if (behind != null) {
      throw new BlindrelayException("An erasure needs the whole space, which " + behind + ".");
    } else if (auth.verifiedStore.isAccessDamaged(space)) {
      throw new BlindrelayException("An access record of that space is damaged here. Sync first.");
    }
  }

  private List<ErasureSurvey> survey(Collection<String> names) {
    requireWhole();
    List<Topic> topics = topics(names);
    Map<Topic, String> standIns = erased.standIns(space, topics);
    topics.forEach(standIns::remove);
    if (!names.isEmpty() && !standIns.isEmpty()) {
      throw new BlindrelayException(
          ("A salvage has put files of these documents in " + String.join(", ", standIns.values()))
              + ", where they would stay. Nothing was done. Name that too.");
    }
    topics.addAll(standIns.keySet());
    List<ErasureSurvey> surveys = new ArrayList<>();
    for (List<Topic> some : Chunks.of(topics, DOCUMENTS_PER_RECORD)) {
      surveys.add(erased.survey(space, new TreeSet<>(some)));
    }
    return surveys;
  }

  private ErasurePlan describe(List<ErasureSurvey> surveys) {
    SortedMap<Topic, SortedSet<Hash>> requested = requested();
    List<ErasurePlan.Entry> entries = new ArrayList<>();
    Encoder code = new Encoder().id(space);
    for (ErasureSurvey survey : surveys) {
      code.ids(survey.amounts.keySet());
      survey.items.forEach(each -> code.id(each.item()));
      survey.amounts.forEach(
          (topic, amount) ->
              entries.add(
                  new ErasurePlan.Entry(
                      givenNames.containsKey(topic) ? givenNames.get(topic) : survey.nameOf(topic),
                      topic.toString(),
                      access().erasures().isErased(topic),
                      amount.changes,
                      amount.attachments,
                      amount.snapshots,
                      amount.bytes,
                      authorsOf(requestsFor(List.of(topic), requested)))));
    }
    entries.sort(
        Comparator.comparing(ErasurePlan.Entry::name, Comparator.nullsLast(String::compareTo)));
    return new ErasurePlan(entries, codeOf(code));
  }

  public static String codeOf(Encoder plan) {
    return plan.hash().toString().substring(0, CODE_DIGITS);
  }

  private List<String> authorsOf(List<Hash> records) {
    return records.stream()
        .map(id -> auth.keyring.deviceName(space, access().record(id).author()))
        .distinct()
        .sorted()
        .collect(toList());
  }

  /** In order. */
  private List<Topic> topics(Collection<String> names) {
    Set<Topic> topics = new TreeSet<>();
    if (names.isEmpty()) {
      topics.addAll(requested().keySet());
      topics.addAll(erased.withHeldWork().getOrDefault(space, List.of()));
      topics.addAll(erased.standIns(space, access().erasures().documents()).keySet());
    }
    for (String name : names) {
      Topic topic = erased.named(space, name);
      topics.add(topic);
      givenNames.put(topic, name);
    }
    return new ArrayList<>(topics);
  }

  private static List<Hash> requestsFor(
      Collection<Topic> documents, Map<Topic, SortedSet<Hash>> requested) {
    Set<Hash> requests = new TreeSet<>();
    documents.forEach(each -> requests.addAll(requested.getOrDefault(each, new TreeSet<>())));
    return new ArrayList<>(requests);
  }

  private SortedMap<Topic, SortedSet<Hash>> requested() {
    return auth.holds.requestedErasures(access());
  }

  private SpaceAccess access() {
    return auth.verifiedStore.access(space);
  }
}
