package org.blindrelay.client;

import java.io.OutputStream;
import java.util.List;
import org.blindrelay.format.Hash;

/**
 * A document's sign-offs. Every call works offline.
 *
 * <p>A sign-off stops no edit, since a colleague may be at sea. It fixes one version, which no edit
 * can change, and whatever differs from that version is an amendment.
 *
 * <pre>{@code
 * List<Hash> seen = survey.heads();
 * show(survey.read());
 * SignOff signed = survey.signOffs().sign(seen, "");
 * survey.signOffs().issue(signed.id(), htmlFile);
 * }</pre>
 */
public interface SignOffs {
  int MAX_REASON_CHARACTERS = 2000;

  SignOff.State state();

  /** Whether this device is an admin or an {@linkplain Space#appointApprover approver}. */
  boolean maySign();

  /** All but the held ones, each after any that it replaces. */
  List<SignOff> list();

  /**
   * The ids of those that stand and are of the present version. Approvers who were apart may have
   * signed others, also while the state is {@code SIGNED}.
   */
  List<Hash> ofPresentVersion();

  /**
   * The one that stands, or the earliest of several. Throws if there is none, or if different
   * versions were signed apart.
   */
  default SignOff current() {
    return current(Layout.WHOLE);
  }

  /** The same. For the first layout, of several that 0.4.0 made it is the one that 0.4.0 issued. */
  SignOff current(Layout layout);

  /**
   * Signs the version with these {@link Document#heads}. This needs an approver or admin, and each
   * attachment on this device. From format level 0.6 on, the preview of a saved one will do.
   * Signing the same again returns the same sign-off.
   *
   * <p>It is refused if the document has changed since, has a conflict, or breaks or has dropped
   * its form, or if any form that it has had asks for a second person and it shows nobody's work
   * but the signer's, or if its customer would read what was internal under an earlier form of it.
   *
   * @param reason needed if another version was signed before, and otherwise it may be empty
   */
  SignOff sign(List<Hash> seen, String reason);

  /** Exactly what was signed, whatever has been edited, held or admitted since. */
  Version read(Hash signOff);

  /** Writes out an attachment of that version, and returns its size in bytes. */
  long attachment(Hash signOff, String name, OutputStream out);

  /** How the present version differs from the signed one. Its conflicts are not listed here. */
  List<Difference> amendments(Hash signOff);

  /**
   * The keys of the signed version that its form lacks or marks as internal, as JSON Pointers with
   * * for any row.
   */
  List<String> otherKeys(Hash signOff);

  /**
   * The attachments that its customer's copy lacks, and that one might expect there. If the form
   * has internal fields, a file goes only if a public field names it and no other place does.
   */
  List<String> filesLeftOut(Hash signOff);

  /**
   * Writes the signed version as one HTML file, with its attachments and its signature, for {@link
   * IssuedReport#verify}. It does not close the stream. Here and above, an {@link
   * IssuedReport#seal} names its sign-off too.
   *
   * <p>That is the customer's copy if it {@link #needsCopy}. Otherwise it is the whole version,
   * which is refused if there are {@link #otherKeys}.
   */
  default void issue(Hash signOff, OutputStream out) {
    issue(signOff, Layout.CUSTOMER, out);
  }

  /** The same in a chosen layout, to compare it with a file that was issued in that one. */
  default void issue(Hash signOff, Layout layout, OutputStream out) {
    issue(signOff, layout, false, out);
  }

  /**
   * The same, for a caller who may want the customer to read the {@link #otherKeys} too. It is
   * refused if the form has any internal field.
   */
  void issue(Hash signOff, Layout layout, boolean withOtherKeys, OutputStream out);

  /**
   * Whether it {@linkplain SignOff#hasCopy has a customer's copy}, and the whole version would not
   * do. That copy has the findings first, previews for photos, and none of the {@link #otherKeys}.
   */
  boolean needsCopy(Hash signOff);

  /** Writes that copy's attachments as a ZIP file, for {@link IssuedReport#verifyOriginals}. */
  void issueOriginals(Hash signOff, OutputStream out);

  /** What an issued file has, and how it draws tables. */
  enum Layout {
    /** As 0.4.0 did: it hides the rows' own ids, and lets a wide table run off the paper. */
    FIRST,
    /** As 0.5.0 did: it lets a figure in a table break across lines. */
    SECOND,
    /** The whole version, with its original photos. */
    WHOLE,
    /** The same, or the customer's copy if it {@link #needsCopy}. */
    CUSTOMER
  }
}
