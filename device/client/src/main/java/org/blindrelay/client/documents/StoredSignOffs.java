package org.blindrelay.client.documents;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonObject;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Form;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.Version;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.client.documents.history.Differences;
import org.blindrelay.client.documents.history.VersionNames;
import org.blindrelay.client.forms.FormCheck;
import org.blindrelay.client.issue.Appointment;
import org.blindrelay.client.issue.Disclosure;
import org.blindrelay.client.issue.OtherGrant;
import org.blindrelay.client.issue.Seal;
import org.blindrelay.client.issue.Shown;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.sync.SyncHost;
import org.jspecify.annotations.Nullable;

/** The public handle. It does not hold the device's lock while it reads attachments. */
final class StoredSignOffs implements SignOffs {
  private static final int MAX_NAMED_PROBLEMS = 5;
  private static final String UNDECIDED =
      "has a sign-off that a withdrawal may have kept; sync until its signer's work is all here";

  private final StoredDocument document;
  private final Documents documents;
  private final SyncHost host;
  private final Hash space;

  StoredSignOffs(StoredDocument document, Documents documents, SyncHost host, Hash space) {
    this.document = document;
    this.documents = documents;
    this.host = host;
    this.space = space;
  }

  @Override
  public SignOff.State state() {
    return locked(
        () -> {
          SignOff.State state = presentState();
          documents.reads.get().signOff(document.address(), state);
          return state;
        });
  }

  private SignOff.State presentState() {
    return document.viewWhole(
        merged ->
            merged.mayBeSigned()
                ? Seals.stateOf(
                    merged,
                    Json.print(merged.value()),
                    !SpaceReader.conflicts(merged, document.past()).isEmpty(),
                    document.past()::seals)
                : SignOff.State.UNSIGNED);
  }

  @Override
  public List<SignOff> list() {
    return locked(
        () -> {
          if (!document.viewWhole(merged -> merged.mayBeSigned())) {
            return List.of();
          }
          Seals seals = seals();
          return seals.all().stream().map(each -> describe(each, seals)).collect(toList());
        });
  }

  @Override
  public List<Hash> ofPresentVersion() {
    return locked(
        () -> {
          Hash present =
              document.viewWhole(merged -> fixed(merged.value(), merged.attachments())).digest();
          return seals().standing().stream()
              .filter(each -> each.seal().version().equals(present))
              .map(Seals.Entry::change)
              .collect(toList());
        });
  }

  private SignOff describe(Seals.Entry entry, Seals all) {
    Seal seal = entry.seal();
    return new SignOff(
        entry.change(),
        nameOf(seal.device()),
        documents.shared.keyring().personOf(space, seal.device()),
        seal.device(),
        seal.signedAt(),
        seal.reason(),
        seal.heads(),
        all.isReplaced(entry),
        !entry.counts(),
        entry.copy() != null);
  }

  @Override
  public SignOff current(Layout layout) {
    Seals seals = seals();
    List<Seals.Entry> standing = seals.standing();
    if (seals.isUndecided()) {
      throw refusal(UNDECIDED);
    }
    if (standing.isEmpty()) {
      throw refusal(
          locked(document::isHereInFull)
              ? "is not signed off; have an approver sign it first"
              : "shows no sign-off here, but " + String.join("; ", document.warnings()));
    }
    if (Seals.areOfDifferentVersions(standing)) {
      throw refusal("has sign-offs of different versions; name one, or sign it off again");
    }
    return locked(
        () -> describe(layout == Layout.FIRST ? firstIssued(standing) : earliest(standing), seals));
  }

  /** 0.4.0 issued the last in the list, and could not read what later releases sign. */
  private Seals.Entry firstIssued(List<Seals.Entry> standing) {
    Set<Hash> earlier =
        document
            .withHistory()
            .madeBefore(
                FormatVersion.V0_5, standing.stream().map(Seals.Entry::change).collect(toList()));
    return standing.stream()
        .filter(each -> earlier.contains(each.change()))
        .reduce((one, next) -> next)
        .orElseGet(() -> earliest(standing));
  }

  /** So that a second signature does not change what is issued. */
  private Seals.Entry earliest(List<Seals.Entry> standing) {
    List<Seals.Entry> first = new ArrayList<>(standing);
    if (standing.size() > 1) {
      History history = History.of(document.withHistory());
      first.removeIf(
          entry -> {
            Set<Hash> past = history.pastOf(List.of(entry.change()));
            return standing.stream().filter(each -> past.contains(each.change())).count() > 1;
          });
    }
    return first.get(first.size() - 1);
  }

  @Override
  public SignOff sign(List<Hash> seen, String reason) {
    if (reason.length() > MAX_REASON_CHARACTERS) {
      throw new BlindrelayException("a reason may have " + MAX_REASON_CHARACTERS + " characters");
    }
    Optional<SignOff> first = locked(() -> repeated(seen).map(each -> describe(each, seals())));
    if (first.isPresent()) {
      return first.get();
    }
    FixedVersion version = locked(() -> toSign(seen));
    new StoredForms(documents, host, space).requireInEffect(version.value());
    List<Form.Problem> problems = version.problems();
    if (!problems.isEmpty()) {
      throw refusal(
          problems.stream()
              .limit(MAX_NAMED_PROBLEMS)
              .map(each -> each.pointer() + " " + each.message())
              .collect(
                  joining(
                      "; ",
                      "breaks its form: ",
                      problems.size() > MAX_NAMED_PROBLEMS ? "; and more" : "")));
    }
    List<Change> past =
        locked(() -> FormerForm.mayBeIn(document.past()))
            ? upTo(locked(() -> document.viewWhole(merged -> merged.heads())))
            : List.of();
    Disclosure disclosure = version.disclosure();
    new Issuer(version, past, this::refusal)
        .checkMayBeSigned(disclosure, () -> locked(() -> isOnlyAuthor(version, document.past())));
    Hash copy =
        copyOf(
            version,
            host.levelIn(space).allows(FormatFeature.FINDINGS_BY_PATH)
                ? disclosure.shown.withPathsIfNeeded()
                : disclosure.shown);
    Hash content =
        copy != null && mayGoWithoutOriginals(version) ? Hash.ZERO : version.content().digest();
    Predicate<Seals.Entry> leaks =
        each ->
            each.copy() != null
                && !each.copy().seal().content().equals(copy)
                && !disclosure.leaksBySubtraction().isEmpty();
    Hash made =
        locked(
            () ->
                repeated(seen)
                    .map(Seals.Entry::change)
                    .orElseGet(
                        () -> commit(toSign(seen).digest(), content, copy, leaks, reason.trim())));
    return locked(() -> describe(find(made), seals()));
  }

  /** The sign-off that an earlier try of this call made. A repeat writes nothing. */
  private Optional<Seals.Entry> repeated(List<Hash> seen) {
    authority();
    JsonObject value = document.value();
    Set<Hash> shown = new VersionNames(document.withHistory()).read(seen).heads();
    Hash present = fixed(value, document.viewWhole(merged -> merged.attachments())).digest();
    return seals().standing().stream()
        .filter(each -> isOwn(each, present) && shown.equals(Set.copyOf(each.seal().heads())))
        .filter(each -> document.conflicts().isEmpty())
        .findFirst();
  }

  /** A person's devices count as one. Another is an author only if the version needs their work. */
  private boolean isOnlyAuthor(FixedVersion version, Past past) {
    Set<PublicKey> others = new HashSet<>();
    past.forEach(change -> others.add(change.author()));
    PublicKey self = host.signer().publicKey();
    String person = personOf(self);
    others.removeIf(
        author -> author.equals(self) || (person != null && person.equals(personOf(author))));
    Document alone = new Document();
    past.forEach(
        change -> alone.apply(change.withHeld(change.held() || others.contains(change.author()))));
    return new Differences()
            .values("", alone.value(), version.value())
            .attachments(alone.attachments(), version.files())
            .list()
            .stream()
            .allMatch(each -> FormCheck.isBlank(each.before()) && FormCheck.isBlank(each.after()));
  }

  private @Nullable String personOf(PublicKey device) {
    return locked(() -> Optional.ofNullable(documents.shared.keyring().personOf(space, device)))
        .orElse(null);
  }

  /** The digest of the customer's copy. A missing preview stops only a report that needs one. */
  private @Nullable Hash copyOf(FixedVersion version, Shown copy) {
    return host.levelIn(space).allows(FormatFeature.CUSTOMER_COPY)
            && (version.hasCopy(copy) || version.needsCopy())
        ? version.copy(copy).digest()
        : null;
  }

  /**
   * Whether some are absent, and each of those was seen as a preview, and is safe on the servers.
   */
  private boolean mayGoWithoutOriginals(FixedVersion version) {
    List<String> absent = version.absent();
    if (absent.isEmpty()) {
      return false;
    }
    Set<String> safe = new HashSet<>();
    document.attachmentInfo().stream()
        .filter(file -> file.status() == AttachmentInfo.Status.SAVED && file.hasPreview())
        .forEach(file -> safe.add(file.name()));
    return safe.containsAll(absent);
  }

  @Override
  public boolean maySign() {
    return locked(
        () -> documents.shared.keyring().approvals().maySign(space, host.signer().publicKey()));
  }

  private @Nullable Role role() {
    return host.verifiedStore().access(space).rights().role(host.signer().publicKey());
  }

  private Role signingRole() {
    return role() == Role.ADMIN ? Role.ADMIN : Role.WRITER;
  }

  /** The record by right of which this device signs. Throws if there is none. */
  private Hash authority() {
    ChangeContext context = documents.shared.keyring().writeContext(space, signingRole());
    Hash authority = documents.shared.keyring().approvals().authority(context, signatory());
    if (authority == null) {
      throw refusal(
          "can be signed only by an admin or an approver; ask an admin to appoint this device");
    }
    return authority;
  }

  private String signatory() {
    return Approvals.signatory(documents.shared.keyring(), space, host.signer().publicKey());
  }

  private FixedVersion toSign(List<Hash> seen) {
    authority();
    document.requireWhole();
    JsonObject value = document.value();
    VersionNames names = new VersionNames(document.withHistory());
    VersionNames.Version shown = names.read(seen);
    VersionNames.Version present = names.read(document.heads());
    FixedVersion version = fixed(value, document.viewWhole(merged -> merged.attachments()));
    if (!(shown.heads().equals(present.heads()) && shown.held().equals(present.held()))) {
      throw refusal(
          "has changed since it was read, or has a new note, so it was not signed; read it again");
    }
    if (!document.conflicts().isEmpty()) {
      throw refusal("has a conflict; settle it before signing");
    }
    refuseMixes(document.viewWhole(merged -> merged.mixes(document.past())));
    return version;
  }

  private boolean isOwn(Seals.Entry entry, Hash version) {
    return entry.seal().device().equals(host.signer().publicKey())
        && entry.seal().version().equals(version);
  }

  private boolean namesAnotherPerson(Appointment own) {
    return documents.shared.keyring().personOf(space, own.device()) != null
        && !own.name().equals(Names.base(nameOf(own.device())))
        && !own.name().equals(signatory());
  }

  /** It also replaces the sign-offs of this version whose copy {@code leaks}. */
  private Hash commit(
      Hash version,
      Hash content,
      @Nullable Hash copy,
      Predicate<Seals.Entry> leaks,
      String reason) {
    Seals known = seals();
    List<Seals.Entry> standing = known.standing();

    List<Hash> replaces =
        known.unreplaced().stream()
            .filter(each -> !each.seal().version().equals(version) || leaks.test(each))
            .map(Seals.Entry::change)
            .collect(toList());
    boolean amends =
        known.unreplaced().stream().anyMatch(each -> !each.seal().version().equals(version));
    StoredReview review = new StoredReview(document, documents, host, space);
    for (Seals.Entry each : standing) {
      if (replaces.isEmpty() && isOwn(each, version) && !review.isOpen()) {
        return each.change();
      }
    }
    if (amends && reason.isEmpty()) {
      throw refusal("was signed before in another version; give a reason for the amendments");
    }
    Address address = document.withHistory().address;
    PublicKey self = host.signer().publicKey();
    Approvals approvals = documents.shared.keyring().approvals();
    Appointment appointment = approvals.appointmentIn(space, authority());
    if (appointment != null && namesAnotherPerson(appointment)) {
      throw refusal(
          ("would be signed as " + appointment.name() + ", and not as " + signatory())
              + "; have an admin run 'approver add' again, and sync");
    }
    List<Hash> heads = document.viewWhole(merged -> merged.heads());
    Set<Hash> held = documents.cache.with(address, loaded -> Set.copyOf(loaded.held()));
    Seal seal =
        new Seal(
            space,
            document.spelling(),
            self,
            authority(),
            appointment == null ? signatory() : appointment.name(),
            Objects.requireNonNullElse(documents.clock.now(), Instant.EPOCH),
            reason,
            heads,
            HeldThen.list(held, () -> upTo(heads)),
            version,
            content,
            replaces);

    String text =
        Seals.text(
                seal.sign(host.signer()),
                approvals.otherAppointments(space, self, seal.authority()),
                otherGrants(seal))
            + (copy == null ? "" : copyWord(seal.ofCopy(copy)));
    Consumer<Transaction> closing = review.closing();
    return documents.committer.commitAs(
        signingRole(), address, closing.andThen(edit -> TextMark.SIGN_OFF.add(edit, text)));
  }

  private String copyWord(Seal seal) {
    return Seals.copyWord(seal.sign(host.signer()), otherGrants(seal));
  }

  private List<OtherGrant> otherGrants(Seal seal) {
    List<OtherGrant> others = new ArrayList<>();
    if (host.levelIn(space).allows(FormatFeature.SEAL_WITH_OTHER_GRANTS)) {
      documents
          .shared
          .keyring()
          .approvals()
          .otherAdminGrants(space, seal.device(), seal.authority())
          .forEach(grant -> others.add(OtherGrant.sign(seal, grant, host.signer())));
    }
    return others;
  }

  @Override
  public Version read(Hash signOff) {
    FixedVersion signed = rebuild(find(signOff).seal());
    return new Version(signed.value(), List.copyOf(signed.files().keySet()), false, List.of());
  }

  @Override
  public long attachment(Hash signOff, String name, OutputStream out) {
    return rebuild(find(signOff).seal()).attachment(name, out);
  }

  /** Its attachments, or what may stand for them in the customer's copy. */
  Map<String, Attachment> files(Hash signOff, boolean ofCopy) {
    FixedVersion signed = rebuild(find(signOff).seal());
    if (ofCopy) {
      return signed.inCopy(signed.disclosure().bySubtraction());
    }
    Map<String, Attachment> all = new TreeMap<>();
    signed.files().keySet().forEach(name -> all.put(name, signed.file(name)));
    return all;
  }

  @Override
  public List<Difference> amendments(Hash signOff) {
    FixedVersion signed = rebuild(find(signOff).seal());
    FixedVersion present =
        document.viewWhole(merged -> fixed(merged.value(), merged.attachments()));
    return new Differences()
        .values("", signed.value(), document.isDeleted() ? null : present.value())
        .attachments(signed.files(), present.files())
        .list();
  }

  @Override
  public List<String> otherKeys(Hash signOff) {
    return rebuild(find(signOff).seal()).otherKeys();
  }

  @Override
  public List<String> filesLeftOut(Hash signOff) {
    Seals.Entry entry = find(signOff);
    return issuer(entry).filesLeftOut(entry);
  }

  @Override
  public boolean needsCopy(Hash signOff) {
    Seals.Entry entry = find(signOff);
    return issuer(entry).needsCopy(entry);
  }

  @Override
  public void issueOriginals(Hash signOff, OutputStream out) {
    Seals.Entry entry = toIssue(signOff);
    issuer(entry).issueOriginals(entry, out);
  }

  private Seals.Entry toIssue(Hash signOff) {
    Seals.Entry entry = find(signOff);
    Seal seal = entry.seal();
    if (entry.standing() == Approvals.Standing.UNKNOWN) {
      throw refusal(UNDECIDED);
    } else if (!entry.counts()) {
      throw refusal("was signed by a device whose right was withdrawn; have it signed again");
    }
    if (!bearsItsSignersName(seal)) {
      throw refusal(
          "was signed by " + nameOf(seal.device()) + " under another name; sign it again");
    }
    return entry;
  }

  @Override
  public void issue(Hash signOff, Layout layout, boolean withOtherKeys, OutputStream out) {
    Seals.Entry entry = toIssue(signOff);
    issuer(entry).issue(entry, layout, withOtherKeys, out);
  }

  private Issuer issuer(Seals.Entry entry) {
    List<Change> past = upTo(entry.seal().heads());
    Document merged = HeldThen.merge(entry.seal(), past);
    FixedVersion signed = rebuild(entry.seal(), merged);
    refuseMixes(merged.mixes(HeldThen.changes(entry.seal(), past)::forEach));
    return new Issuer(signed, past, this::refusal);
  }

  private void refuseMixes(Set<String> places) {
    if (!places.isEmpty()) {
      throw refusal("at " + String.join(", ", places) + " " + Mixes.PROBLEM + ", and sign then");
    }
  }

  private boolean bearsItsSignersName(Seal seal) {
    String name = Names.base(nameOf(seal.device()));
    return seal.signer().equals(name) || seal.signer().endsWith(" (" + name + ")");
  }

  List<Seal> issuable() {
    if (!document.viewWhole(merged -> merged.mayBeSigned())) {
      return List.of();
    }
    return seals().all().stream()
        .filter(Seals.Entry::counts)
        .flatMap(
            each ->
                each.copy() == null
                    ? Stream.of(each.seal())
                    : Stream.of(each.seal(), each.copy().seal()))
        .filter(this::bearsItsSignersName)
        .collect(toList());
  }

  private List<Change> upTo(List<Hash> heads) {
    return locked(() -> History.of(document.withHistory())).upTo(heads);
  }

  private FixedVersion rebuild(Seal seal) {
    return rebuild(seal, HeldThen.merge(seal, upTo(seal.heads())));
  }

  private FixedVersion rebuild(Seal seal, Document merged) {
    FixedVersion version = fixed(merged.value(), merged.attachments());
    if (!version.digest().equals(seal.version())) {
      throw refusal("has a sign-off that its history does not bear out; have it signed again");
    }
    return version;
  }

  private FixedVersion fixed(JsonObject value, Map<String, byte[]> files) {
    return new FixedVersion(value, files, documents, host, space);
  }

  private Seals.Entry find(Hash signOff) {
    return seals().all().stream()
        .filter(each -> each.isNamed(signOff))
        .findFirst()
        .orElseThrow(
            () -> refusal("has no sign-off " + signOff.brief() + " here; list them, or sync"));
  }

  private Seals seals() {
    return locked(
        () -> {
          document.requireAny();
          return document.past().seals();
        });
  }

  private String nameOf(PublicKey device) {
    return locked(() -> documents.shared.keyring().deviceName(space, device));
  }

  private BlindrelayException refusal(String why) {
    return new BlindrelayException("document '" + document.name() + "' " + why);
  }

  private <T> T locked(Supplier<T> action) {
    return documents.locked(host, action);
  }
}
