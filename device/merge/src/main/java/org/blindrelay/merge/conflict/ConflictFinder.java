package org.blindrelay.merge.conflict;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Conflict.Kind;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.conflict.CoveredWork.Site;
import org.blindrelay.merge.conflict.StraySentences.Stray;
import org.blindrelay.merge.conflict.Suspects.AtSlot;
import org.blindrelay.merge.conflict.Suspects.GoneItem;
import org.blindrelay.merge.conflict.Suspects.Suspect;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.BlindEdits;
import org.blindrelay.merge.crdt.BlindEdits.Cover;
import org.blindrelay.merge.crdt.CoveredFile;
import org.blindrelay.merge.crdt.HeldChanges;
import org.blindrelay.merge.crdt.LiftedVeils;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Outcomes;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.ReopenedPlaces;
import org.blindrelay.merge.crdt.Sequence;
import org.blindrelay.merge.crdt.ShownText;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TextConflict;
import org.blindrelay.merge.crdt.TextReview;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.legacy.ReopenedWork;
import org.blindrelay.merge.past.OwnVersions;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.past.RestoredFile;
import org.blindrelay.merge.snapshot.Lazy;
import org.jspecify.annotations.Nullable;

/**
 * Lists a document's conflicts. A walk over the state finds the places that may have one, and only
 * if something was removed at one of them is the history read.
 */
public final class ConflictFinder {
  /**
   * A conflict, its place, and the file that it offers if that is not listed.
   *
   * @param isGuess whether its only cause is a {@link GuessedRow}
   * @param text its passage, if it is about a sentence
   */
  public record Finding(
      Conflict conflict,
      Path path,
      Attachments.@Nullable File file,
      boolean isGuess,
      @Nullable TextConflict text) {
    Finding(Conflict conflict, Path path, Attachments.@Nullable File file) {
      this(conflict, path, file, false, null);
    }

    Finding with(Conflict other) {
      return new Finding(other, path, file, isGuess, text);
    }

    public boolean isOfFile() {
      return file != null || conflict.kind() == Kind.ATTACHMENT;
    }
  }

  /** A deletion offers so many versions of a document. Restoring it lists all its conflicts. */
  private static final int MAX_WHOLE_VALUES = 16;

  private final History history;
  private final Location root;
  private Findings found = new Findings();

  /** The places whose removal is reported, which covers all that was removed inside them. */
  private final Set<Path> removals = new HashSet<>();

  /** Where each removed list item that was rebuilt would come back. */
  private final Map<Path, Integer> indexes = new HashMap<>();

  private final List<Site> mixed = new ArrayList<>();
  private final UnseenEdits unseen;
  private final BlindEdits blind;
  private final Outcomes outcomes;
  private final Predicate<Path> within;
  private final BooleanSupplier disputesMixes;

  /** Whether it reports each mix of held work, whatever the format level and the sign-offs. */
  private boolean reportsAllMixes;

  private @Nullable KeptFindings kept;
  private @Nullable SignedTexts signed;
  private Authorship authorship;

  /** The steps at each place whose history is read. */
  private final Map<Path, List<PathHistory.Step>> stepsAt = new HashMap<>();

  private ConflictFinder(
      State state, History history, @Nullable Past past, Predicate<Path> within) {
    this.disputesMixes = () -> past != null && disputesMixes(past);
    this.history = history;
    this.root = new Location(state.value, history);
    this.unseen = new UnseenEdits(state, history);
    this.blind = state.blind;
    this.outcomes = new Outcomes(history);
    this.within = within;
    this.authorship = new Authorship(state, history, null);
  }

  private static boolean disputesMixes(Past past) {
    boolean[] any = {false};
    past.forEach(change -> any[0] |= change.disputesMixes());
    return any[0];
  }

  /** Without a past, it leaves out the conflicts and values that only the history can tell. */
  public static List<Finding> find(State state, History history, @Nullable Past past) {
    return find(state, history, past, path -> true);
  }

  /** The same, but it neither examines the places that fail a test nor recalls their history. */
  public static List<Finding> find(
      State state, History history, @Nullable Past past, Predicate<Path> within) {
    ConflictFinder finder = new ConflictFinder(state, history, past, within);
    if (past == null) {
      finder.examineContent(state, null);
      return ConflictIds.nest(finder.found.all());
    }
    Steps steps = Steps.of(past, history, state.twins);
    if (state.isDeleted()) {
      finder.examineDeletion(state, steps, () -> beneathDeletion(state, history, past));
    } else {
      finder.examineContent(state, steps);
    }
    return ConflictIds.nest(finder.found.all());
  }

  /** As {@link #find}, for a reader: it examines only what has changed since the last such call. */
  public static List<Finding> findAgain(State state, History history, @Nullable Past past) {
    if (past == null || state.isDeleted() || !KeptFindings.suit(state)) {
      return find(state, history, past);
    }
    ConflictFinder finder = new ConflictFinder(state, history, past, path -> true);
    finder.kept = new KeptFindings(state);
    finder.examineContent(state, Steps.of(past, history, state.twins));
    return ConflictIds.nest(finder.found.all());
  }

  /**
   * The pointers of the texts that a hold or an admission has mixed, whether or not they are listed
   * as conflicts. Below format level 0.6 none is, nor is one that was signed off there.
   */
  public static Set<String> mixes(State state, History history, Past past) {
    ConflictFinder finder = new ConflictFinder(state, history, past, path -> true);
    finder.reportsAllMixes = true;
    if (!state.isDeleted() && finder.authorship.hasHolds()) {
      finder.examineContent(state, Steps.of(past, history, state.twins));
    }
    finder.mixed.removeIf(site -> !finder.found.hasAnyAt(site.path()));
    return finder.mixed.stream().map(Site::pointer).collect(toCollection(LinkedHashSet::new));
  }

  /** The places of the texts that read otherwise than they are stored, with or without conflict. */
  public static List<Path> shownTexts(State state, History history) {
    List<Path> places = new ArrayList<>();
    for (Suspect each :
        history.ownWordings.isEmpty() ? List.<Suspect>of() : Suspects.in(state, history)) {
      TextReview review = each instanceof AtSlot at ? at.review() : null;
      if (review != null && review.shown() != null) {
        places.add(each.path());
      }
    }
    return places;
  }

  /** Those that a deleted document would have once it is restored. */
  private static List<Finding> beneathDeletion(State state, History history, Past past) {
    ConflictFinder finder = new ConflictFinder(state, history, past, path -> true);
    finder.examineContent(state, Steps.of(past, history, state.twins));
    return finder.found.all();
  }

  private void examineContent(State state, @Nullable Steps past) {
    signed = past != null && state.mayBeSigned ? new SignedTexts(state, history, past) : null;
    authorship = new Authorship(state, history, past);
    List<Suspect> suspects = Suspects.in(state, history);
    suspects.removeIf(suspect -> !within.test(suspect.path()));
    List<Path> places = new ArrayList<>();
    for (Suspect suspect : suspects) {
      if (past != null && suspect.needsHistory()) {
        places.add(suspect.path());
      }
    }
    Set<Path> sites = new LinkedHashSet<>(places);
    Map<Cover, Site> covers = new LinkedHashMap<>();
    for (Cover cover : past == null ? List.<Cover>of() : state.blind.covers(history, past)) {
      Site site = Site.of(cover.place(), state.value);
      if (within.test(site.path())) {
        covers.put(cover, site);
        sites.add(site.path());
        places.addAll(List.of(cover.place(), site.path()));
      }
    }
    LiftedVeils veils = past == null ? new LiftedVeils() : state.veils(history, past);
    Set<Path> veiled = past == null ? new HashSet<>() : state.veiled.places();
    veiled.addAll(veils.places());
    for (Path place : Path.inOrder(veiled, history)) {
      Path site = Site.of(place, state.value).path();
      if (within.test(site)) {
        sites.add(site);
        places.add(site);
      }
    }
    List<Site> counts = doubtfulCounts(state, suspects);
    counts.forEach(count -> places.add(count.path()));
    PathHistory recall = past == null ? null : state.recall(places, past);
    if (recall != null) {
      places.forEach(place -> stepsAt.put(place, recall.at(place)));
    }
    KeptFindings known = kept;
    if (known != null) {
      suspects.removeIf(suspect -> known.cover(suspect.path()));
      sites.removeIf(known::cover);
    }
    suspects.forEach(suspect -> examine(suspect, recall));
    if (recall != null) {
      found.pass = Findings.Pass.ROWS;
      for (Suspect suspect : suspects) {
        if (suspect instanceof AtSlot at) {
          examineRow(at, state, recall);
        }
      }
      found.pass = Findings.Pass.EDITS;
      covers.forEach((cover, site) -> examine(cover, site, recall));
      sites.forEach(place -> unseen.at(place, recall, veils).forEach(this::examine));
    }
    found = known == null ? found : known.with(found, suspects);
    if (past != null && recall != null) {
      Lazy<TakenBack> undos = Lazy.from(() -> new TakenBack(history, past), 0);
      for (Site count : counts) {
        CrossedCount.at(count.path(), recall.at(count.path()), history, undos::get)
            .ifPresent(crossed -> examine(crossed, count));
        new RivalUndos(state.twins, history, undos)
            .at(count, recall.at(count.path()))
            .forEach(crossed -> examine(crossed, count));
      }
    }
    List<Finding> files = new ArrayList<>();
    if (past != null && state.hasHeld && state.unrestored == null) {
      HeldChanges held = new HeldChanges(history, past);
      RestoredHeldWork restored = new RestoredHeldWork(held, history, past);
      state.mixes = new HeldMixes(state, held, history, past);
      state.unrestored = restored.disputes.isEmpty() && restored.files.isEmpty() ? held : null;
      restored.disputes.forEach(dispute -> examine(dispute, state));
      examineRestored(restored.files, state, files);
    }
    if (past != null && state.mixes instanceof HeldMixes mixes) {
      mixes.disputes(state, past, signed).forEach(this::examine);
    }
    if (past != null && authorship.hasHolds() && state.unmixedUnless == null) {
      examineStrays(state, past);
    }
    Attachments.contested(state).forEach(this::examine);
    if (past != null) {
      state.blind.files().forEach(covered -> files.add(finding(covered)));
      if (!state.reopened.isEmpty()) {
        examineReopened(state, past, files);
      }
      addUnlisted(files, state);
    }
  }

  /** The numbers that show, and that an undo may have spoiled. */
  private List<Site> doubtfulCounts(State state, List<Suspect> suspects) {
    Set<Path> places = state.corrected.places();
    for (Suspect suspect : suspects) {
      if (state.hasUndos && suspect instanceof AtSlot at && Suspects.hasCrossedNumbers(at.slot())) {
        places.add(at.path());
      }
    }
    List<Site> counts = new ArrayList<>();
    for (Path place : Path.inOrder(places, history)) {
      Site site = Site.of(place, state.value);
      if (!history.isLinear()
          && site.slot() != null
          && site.path().equals(place)
          && within.test(place)) {
        counts.add(site);
      }
    }
    return counts;
  }

  private void examine(CrossedCount count, Site site) {
    if (!Json.equal(count.rightful(), requireNonNull(site.slot()).toJson())) {
      offer(
          site,
          shownBy(site, count.undo()),
          List.of(outcomes.value(count.rightful(), count.undo())));
    }
  }

  private static int shownBy(Site site, int otherwise) {
    Slot slot = site.slot();
    return slot == null || slot.writes().isEmpty() ? otherwise : slot.winner().node();
  }

  private void examineRestored(List<RestoredFile> restored, State state, List<Finding> unlisted) {
    Set<Value> listed = new HashSet<>();
    Attachments.list(state).values().forEach(file -> listed.add(file.value()));
    for (RestoredFile each : restored) {
      Attachments.File file = each.file();
      if (!each.isListed()) {
        unlisted.add(finding(new CoveredFile(file, each.undo())));
      } else if (listed.remove(file.value())) {
        Conflict.Value shown = outcomes.value(new JsonPrimitive(file.name()), file.node());
        found.add(finding(file, shown, outcomes.removal(each.undo())));
      }
    }
  }

  /** Offers the work that an undo by an earlier release left only in a conflict. */
  private void examineReopened(State state, Steps past, List<Finding> files) {
    Map<Path, Site> sites = new LinkedHashMap<>();
    List<String> names = new ArrayList<>();
    for (Path place : Path.inOrder(state.reopened.places(), history)) {
      if (place.prefix(1).equals(ReopenedPlaces.FILES)) {
        names.add(String.valueOf(place.key));
      } else if (!place.equals(ReopenedPlaces.DELETION) && within.test(place)) {
        Site site = Site.of(place, state.value);
        sites.put(site.path(), site);
      }
    }
    if (sites.isEmpty() && names.isEmpty()) {
      return;
    }
    ReopenedWork work = ReopenedWork.at(sites.keySet(), state.reopened, history, past);
    int undo = Frontier.of(state.reopened.markers(), history).latest();
    sites.forEach((place, site) -> offer(site, undo, work.at(place)));
    names.stream()
        .map(work::file)
        .filter(Objects::nonNull)
        .forEach(file -> files.add(finding(new CoveredFile(file, undo))));
  }

  /** Takes back such a report of a place, for the caller to add to. */
  private @Nullable Conflict take(Path path, Predicate<Conflict> fits) {
    Finding taken = found.takeAt(path, other -> !other.isOfFile() && fits.test(other.conflict()));
    return taken == null ? null : taken.conflict();
  }

  private void examineDeletion(State state, Steps past, Supplier<List<Finding>> beneath) {
    SortedSet<Integer> edits = Deletion.unseenEdits(state, history, past);
    if (!edits.isEmpty()) {
      Conflict.Value whole = outcomes.value(Deletion.value(state, history), edits.last());
      List<Conflict.Value> values =
          new ArrayList<>(List.of(outcomes.removal(history.latest(state.deleters())), whole));
      values.addAll(hiddenBeneath(state, beneath.get(), edits));
      Encoder name = ConflictIds.of(Kind.REMOVED, Path.ROOT, values, history);
      edits.forEach(edit -> name.id(history.ids.id(edit)));
      Conflict conflict = new Conflict(ConflictIds.print(name), Kind.REMOVED, "", -1, values);
      found.add(new Finding(conflict, Path.ROOT, null));
    }
  }

  /**
   * The whole value with each outcome that does not show, those of these changes first. Any other
   * may hold their work too: an undo writes it anew, and a text has many authors.
   */
  private List<Conflict.Value> hiddenBeneath(
      State state, List<Finding> inside, Set<Integer> edits) {
    Set<Hash> changes = new HashSet<>();
    edits.forEach(edit -> changes.add(history.ids.id(edit)));
    List<Conflict.Value> wholes = new ArrayList<>();
    for (boolean isUnseen : List.of(true, false)) {
      for (Finding inner : inside) {
        List<Conflict.Value> values = inner.conflict().values();
        for (Conflict.Value each : values.subList(1, values.size())) {
          if (!inner.isOfFile()
              && !each.removed()
              && changes.contains(each.change()) == isUnseen
              && wholes.size() < MAX_WHOLE_VALUES) {
            JsonElement whole = Deletion.valueWith(state, history, inner.conflict(), each);
            wholes.add(new Conflict.Value(whole, false, each.author(), each.change()));
          }
        }
      }
    }
    return wholes;
  }

  private void examineRow(AtSlot row, State state, PathHistory recall) {
    Site site = new Site(row.path(), row.pointer(), -1, 0, row.slot());
    Map<Integer, JsonElement> versions =
        row.isGuessed()
            ? new GuessedRow(state.blind, history)
                .versions(row.path(), row.slot().toJson(), recall.at(row.path()))
            : Map.of();
    if (!versions.isEmpty()) {
      List<Conflict.Value> values = outcomes.values(versions);
      boolean isAlone = !found.hasAnyAt(row.path());
      offer(site, history.latest(versions.keySet()), values);
      noteGuess(row.path(), isAlone);
    }
    if (row.isDoubled()) {
      int inserter = Ids.node(row.path().item);
      offer(site, inserter, List.of(outcomes.removal(inserter)));
    }
  }

  private void noteGuess(Path row, boolean isOnlyCause) {
    found.replaceAt(row, each -> new Finding(each.conflict(), row, null, isOnlyCause, null));
  }

  private void examine(Cover cover, Site site, PathHistory recall) {
    CoveredWork work = CoveredWork.find(cover, site, blind, recall, history);
    if (work == null || !(work.slot().isVisible() || disputesRemnant(cover, site))) {
      return;
    }
    List<Conflict.Value> values = new ArrayList<>();
    if (work.meant() != null) {
      values.add(outcomes.value(work.meant(), cover.node()));
    }
    if (work.slot().isVisible()) {
      values.add(outcomes.value(work.slot().toJson(), work.editor()));
      unseen.offered(site.path(), work.slot());
    } else {
      values.add(outcomes.removal(work.editor()));
    }
    offer(site, cover.node(), values);
  }

  /** It is a mix too, which an admission has made. */
  private boolean disputesRemnant(Cover cover, Site site) {
    return reportsMix(
        site,
        signed != null
            && signed.readersOf(cover.place()).stream()
                .anyMatch(reader -> history.saw(reader, cover.node())));
  }

  private boolean reportsMix(Site site, boolean isSigned) {
    mixed.add(site);
    return reportsAllMixes || (!isSigned && disputesMixes.getAsBoolean());
  }

  private void examine(RestoredHeldWork.Dispute dispute, State state) {
    Site site = Site.of(dispute.place(), state.value);
    JsonElement rightful = dispute.rightful();
    int undo = dispute.undo();
    if (site.path().equals(dispute.place()) && within.test(site.path())) {
      stepsAt.put(site.path(), dispute.steps());
      offer(
          site,
          undo,
          List.of(rightful == null ? outcomes.removal(undo) : outcomes.value(rightful, undo)));
    }
  }

  private void examine(HeldMixes.Dispute dispute) {
    HeldMixes.Mix mix = dispute.mix();
    if (!within.test(mix.place()) || !reportsMix(dispute.site(), dispute.isSigned())) {
      return;
    }
    List<PathHistory.Step> rest = mix.without(dispute.steps());
    JsonElement meant =
        mix.meant(requireNonNull(dispute.site().slot()).toJson(), dispute.steps(), history);
    JsonElement earlier = Removed.valueAfter(mix.place(), rest, history);
    IntStream others = rest.stream().filter(step -> !step.held()).mapToInt(PathHistory.Step::node);
    List<Conflict.Value> values = new ArrayList<>();
    if (meant != null) {
      values.add(outcomes.value(meant, mix.editor()));
    }
    if (earlier != null) {
      values.add(outcomes.value(earlier, Frontier.of(others, history).latest()));
    }
    stepsAt.put(mix.place(), dispute.steps());
    offer(dispute.site(), mix.editor(), values);
  }

  private void examineStrays(State state, Steps past) {
    List<Stray> strays = new StraySentences(history, authorship.holds(), signed).find(past);
    state.unmixedUnless = strays.isEmpty() ? authorship.holds().reach() : null;
    for (Stray stray : strays) {
      Path place = stray.place();
      Site site = Site.of(place, state.value);
      if (site.slot() != null
          && site.path().equals(place)
          && stray.text().equals(site.slot().toJson())
          && within.test(place)
          && !found.hasAnyAt(place)
          && reportsMix(site, stray.isSigned())) {
        List<Conflict.Value> values = new ArrayList<>();
        stray
            .versions()
            .forEach(
                (edit, own) ->
                    values.add(own == null ? outcomes.removal(edit) : outcomes.value(own, edit)));
        stepsAt.put(place, stray.steps());
        offer(site, stray.versions().keySet().iterator().next(), values);
      }
    }
  }

  private void examine(UnseenEdits.Version version) {
    int shown = version.remover() < 0 ? version.editor() : version.remover();
    offer(
        version.site(),
        shownBy(version.site(), shown),
        List.of(outcomes.value(version.value(), version.editor())));
  }

  /**
   * Adds outcomes to any other conflict over the same value, since settling one would settle both.
   *
   * @param shown the change behind what is there now
   */
  private void offer(Site site, int shown, List<Conflict.Value> more) {
    Slot slot = site.slot();
    Kind kind = slot == null ? Kind.REMOVED : Kind.VALUE;
    List<Conflict.Value> values = new ArrayList<>();
    Conflict other = take(site.path(), conflict -> conflict.kind() != Kind.TEXT);
    if (other != null) {
      kind = other.kind();
      values.addAll(other.values());
    } else {
      values.add(slot == null ? outcomes.removal(shown) : outcomes.value(slot.toJson(), shown));
    }
    values.addAll(more);
    kind = more.stream().anyMatch(Conflict.Value::removed) ? Kind.REMOVED : kind;
    int index = indexes.getOrDefault(site.path(), site.index());
    report(kind, site.path(), site.pointer(), index, values);
  }

  private Finding finding(CoveredFile covered) {
    Attachments.File file = covered.file();
    return finding(
        file,
        outcomes.removal(covered.remover()),
        outcomes.value(new JsonPrimitive(file.name()), file.node()));
  }

  private Finding finding(Attachments.File file, Conflict.Value shown, Conflict.Value other) {
    Path path = Path.ROOT.key(file.key());
    List<Conflict.Value> values = List.of(shown, other);
    String id =
        ConflictIds.print(
            ConflictIds.of(Kind.REMOVED, path, values, history).bytes(file.reference()));
    return new Finding(new Conflict(id, Kind.REMOVED, pointerTo(file), -1, values), path, file);
  }

  /** Adds the findings of those covered files that are neither listed nor offered yet. */
  private void addUnlisted(List<Finding> files, State state) {
    if (files.isEmpty()) {
      return;
    }
    Set<Value> known = new HashSet<>();
    Attachments.list(state).values().forEach(file -> known.add(file.value()));
    found.all().stream()
        .map(Finding::file)
        .filter(Objects::nonNull)
        .forEach(file -> known.add(file.value()));
    files.stream()
        .filter(each -> known.add(requireNonNull(each.file()).value()))
        .forEach(found::add);
  }

  private static String pointerTo(Attachments.File file) {
    return "attachment:" + file.name();
  }

  private void examine(List<Attachments.File> files) {
    List<Conflict.Value> values = new ArrayList<>();
    JsonArray all = new JsonArray();
    for (Attachments.File file : files) {
      values.add(outcomes.value(new JsonPrimitive(file.listedName()), file.node()));
      all.add(file.listedName());
    }
    values.add(outcomes.value(all, files.get(0).node()));
    report(
        Kind.ATTACHMENT, Path.ROOT.key(files.get(0).name()), pointerTo(files.get(0)), -1, values);
  }

  private void examine(Suspect suspect, @Nullable PathHistory recall) {
    Path path = suspect.path();
    Set<Integer> editors = suspect.editors();
    Map<Integer, JsonElement> own = Map.of();
    Removed removed = null;
    if (recall != null && suspect.needsHistory() && (editors.isEmpty() || !isInRemoval(path))) {
      own = OwnVersions.at(path, recall, history);
      if (!editors.isEmpty()) {
        removed =
            suspect instanceof GoneItem
                ? Removed.item(path, editors, own, recall, history)
                : Removed.value(path, editors, own, recall, history);
        if (removed == null && suspect instanceof AtSlot at && !at.slot().isVisible()) {
          removed = Removed.behindRemnant(path, editors, own, recall, history);
        }
      }
    }
    if (suspect instanceof AtSlot at && at.slot().isVisible()) {
      examineShown(at, removed, own);
    } else if (suspect instanceof AtSlot at && removed != null && removed.isChanged()) {
      reportGone(path, at.pointer(), -1, removed, own);
    } else if (suspect instanceof GoneItem item && removed != null && recall != null) {
      Sequence positions = item.list().sequence();
      int index =
          positions.contains(removed.position()) ? positions.indexOf(removed.position()) : 0;
      indexes.put(path, index);
      if (removed.isChanged()) {
        Map<Integer, JsonElement> versions = ChosenVersions.of(path, recall.at(path), history);
        versions.putAll(own);
        reportGone(path, item.listPointer() + "/-", index, removed, versions);
      }
    }
  }

  private boolean isInRemoval(Path path) {
    return IntStream.range(1, path.length).mapToObj(path::prefix).anyMatch(removals::contains);
  }

  private void reportGone(
      Path path, String pointer, int index, Removed removed, Map<Integer, JsonElement> own) {
    unseen.offered(path, removed);
    List<Conflict.Value> values = new ArrayList<>();
    values.add(outcomes.removal(removed.remover()));
    values.add(outcomes.value(removed.value(), removed.editor()));
    values.addAll(outcomes.values(own));
    report(Kind.REMOVED, path, pointer, index, values);
  }

  /** A conflict over the whole value comes first, since any choice there rewrites the text. */
  private void examineShown(AtSlot at, @Nullable Removed removed, Map<Integer, JsonElement> own) {
    ValueConflict whole = new ValueConflict(at, removed, own, blind, history);
    if (removed != null && whole.offersRemoved) {
      unseen.offered(at.path(), removed);
    }
    TextReview review = at.review();
    if (!report(whole.kind(), at.path(), at.pointer(), -1, whole.values) && review != null) {
      List<Integer> readers =
          signed == null || review.conflicts().isEmpty() ? List.of() : signed.readersOf(at.path());
      review.conflictsUnseenBy(readers).forEach(text -> reportText(at, text));
    }
  }

  private void reportText(AtSlot at, TextConflict text) {
    Supplier<String> id = () -> ConflictIds.print(ConflictIds.ofText(at.path(), text, history));
    Conflict conflict =
        text.at(at.pointer(), ShownText.read(at.slot(), history).getAsString(), id, history);
    conflict
        .values()
        .replaceAll(each -> each.mergedIf(each.merged() || authorship.isInDoubt(each, at.path())));
    found.add(new Finding(conflict, at.path(), null, false, text));
  }

  private Conflict.Value asRead(Conflict.Value shown, Path path) {
    Location place = shown.removed() ? null : root.find(path);
    return place == null || !Json.equal(shown.value(), place.slot().toJson())
        ? shown
        : new Conflict.Value(place.toJson(), false, shown.author(), shown.change());
  }

  /** Reports nothing, and returns false, unless the values differ. */
  private boolean report(
      Kind kind, Path path, String pointer, int index, List<Conflict.Value> values) {
    Set<String> printed = new HashSet<>();
    List<Conflict.Value> distinct = new ArrayList<>(values);
    if (kind != Kind.ATTACHMENT && !distinct.isEmpty() && !history.ownWordings.isEmpty()) {
      distinct.set(0, asRead(distinct.get(0), path));
    }
    distinct.removeIf(value -> !printed.add(value.removed() ? "" : Json.print(value.value())));
    if (distinct.size() < 2) {
      return false;
    }
    List<PathHistory.Step> steps = stepsAt.getOrDefault(path, List.of());
    distinct.replaceAll(each -> each.mergedIf(authorship.isMerged(each, path, steps)));
    String id = ConflictIds.print(ConflictIds.of(kind, path, distinct, history));
    found.add(new Finding(new Conflict(id, kind, pointer, index, distinct), path, null));
    if (kind == Kind.REMOVED) {
      removals.add(path);
    }
    return true;
  }
}
