package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.SignOffs.Layout;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.client.issue.Disclosure;
import org.blindrelay.client.issue.Shown;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;

/**
 * The one way by which a version leaves the firm. It refuses a file that would leak or omit.
 *
 * @param past the version's changes, in their agreed order. They may be left out if it never had
 *     another form
 * @param refusal completes a sentence about the document
 */
record Issuer(
    FixedVersion version, List<Change> past, Function<String, BlindrelayException> refusal) {
  private static final int MAX_NAMED = 10;
  private static final String MEND_THE_FORM =
      "publish the form corrected, move the report to that version, and sign it again";
  private static final String WAS_INTERNAL =
      "had another form, under which this was internal, and the customer would read it";

  boolean needsCopy(Seals.Entry entry) {
    return entry.copy() != null
        && (entry.seal().content().equals(Hash.ZERO) || version.needsCopy());
  }

  List<String> filesLeftOut(Seals.Entry entry) {
    if (!needsCopy(entry)) {
      return List.of();
    }
    Disclosure disclosure = version.disclosure();
    Shown copy = disclosure.shown;
    return disclosure.filesLeftOutOf(version.hasCopy(copy) ? sealedBy(entry, disclosure) : copy);
  }

  void issue(Seals.Entry entry, Layout layout, boolean withOtherKeys, OutputStream out) {
    try {
      if (layout == Layout.CUSTOMER && !withOtherKeys && needsCopy(entry)) {
        version.issue(requireNonNull(entry.copy()), checkedCopy(entry), layout, out);
      } else {
        checkWhole(entry, withOtherKeys);
        version.issue(entry, null, layout, out);
      }
    } catch (IOException e) {
      throw new BlindrelayException("could not write out the report: " + e, e);
    }
  }

  void issueOriginals(Seals.Entry entry, OutputStream out) {
    if (!needsCopy(entry)) {
      throw refusal.apply("is issued as one file, which has its originals");
    }
    try {
      version.issueOriginals(checkedCopy(entry), out);
    } catch (IOException e) {
      throw new BlindrelayException("could not write out the originals: " + e, e);
    }
  }

  /** Only its digest tells by which rule a sign-off's copy was made. */
  private Shown sealedBy(Seals.Entry entry, Disclosure disclosure) {
    Hash sealed = requireNonNull(entry.copy()).seal().content();
    Shown earlier = disclosure.bySubtraction();
    return Stream.of(disclosure.shown.withPathsIfNeeded(), disclosure.shown)
        .distinct()
        .filter(copy -> copy.equals(earlier) || version.copy(copy).digest().equals(sealed))
        .findFirst()
        .orElse(earlier);
  }

  private Shown checkedCopy(Seals.Entry entry) {
    Disclosure disclosure = version.disclosure();
    Shown copy = sealedBy(entry, disclosure);
    if (copy.equals(disclosure.bySubtraction())) {
      refuseAny(
          disclosure.leaksBySubtraction(),
          "was signed with a copy that tells of internal values",
          "have it signed again on this release");
    }
    refuseAny(
        disclosure.requiredButNoField(),
        "has values that its form requires, but has no field for, so its copy would lack them",
        MEND_THE_FORM);
    checkNothingWasInternal(
        disclosure, copy.value(), copy.files(), FormerForm.allIn(version, past));
    return copy;
  }

  private void checkWhole(Seals.Entry entry, boolean withOtherKeys) {
    if (entry.seal().content().equals(Hash.ZERO)) {
      throw refusal.apply(
          "was signed by its previews, so only the customer's copy can be issued, with the originals apart");
    }
    Disclosure disclosure = version.disclosure();
    Form form = version.form();
    if (form != null && Disclosure.hasInternalFields(form)) {
      List<String> withheld = disclosure.withheld();
      throw refusal.apply(
          "has a form with internal fields, so only the customer's copy can be issued"
              + (withheld.isEmpty() ? "" : "; it leaves out " + String.join(", ", withheld)));
    }
    checkNothingWasInternal(
        disclosure, version.value(), version.files().keySet(), FormerForm.allIn(version, past));
    if (!withOtherKeys) {
      refuseAny(
          disclosure.withheld(),
          "has keys that its form lacks, which the customer would read",
          "remove them and sign again, or ask for them, as with 'doc issue --with-other-keys'");
    }
  }

  /** Throws if it may show what it should not, or a change of its form would spare it a rule. */
  void checkMayBeSigned(Disclosure disclosure, BooleanSupplier isOnlyAuthor) {
    Form form = version.form();
    List<FormerForm> former = FormerForm.allIn(version, past);
    boolean asks = form != null && FormParser.needsSecondPerson(form);
    if ((asks || former.stream().map(FormerForm::form).anyMatch(FormParser::needsSecondPerson))
        && isOnlyAuthor.getAsBoolean()) {
      throw refusal.apply(
          "has no author but its signer, and "
              + (asks ? "its form" : "a form that it had")
              + " asks for a second person");
    }
    refuseAny(
        disclosure.displacedFiles(),
        "had several photos of one name, so a field may show another's in place of",
        "name that in its field, or remove it");
    checkNothingWasInternal(disclosure, disclosure.shown.value(), disclosure.shown.files(), former);
    if (form == null) {
      refuseAny(
          former.stream().map(each -> each.form().id()).distinct().collect(toList()),
          "no longer names a form, but had",
          "put that, or another, in its \"" + Form.KEY + "\", and then sign it");
    }
  }

  /** Throws if the customer would read what its author took to be internal. */
  private void checkNothingWasInternal(
      Disclosure present, JsonObject going, Set<String> files, List<FormerForm> former) {
    refuseAny(
        present.markedInVain(),
        "has a form whose \"x-internal\" is misplaced, so the customer would read",
        MEND_THE_FORM);
    for (FormerForm earlier : former) {
      refuseAny(
          earlier.shownIn(going, past),
          WAS_INTERNAL,
          "empty that, in every row, and only then write there what the customer may read");
      refuseAny(
          present.filesWithheldBy(earlier.version().disclosure(), files),
          WAS_INTERNAL,
          "remove that file, or name it in a public field and in no other");
    }
  }

  private void refuseAny(List<String> places, String why, String remedy) {
    if (!places.isEmpty()) {
      String named = String.join(", ", places.subList(0, Math.min(places.size(), MAX_NAMED)));
      throw refusal.apply(
          why + ": " + named + (places.size() > MAX_NAMED ? " and more; " : "; ") + remedy);
    }
  }
}
