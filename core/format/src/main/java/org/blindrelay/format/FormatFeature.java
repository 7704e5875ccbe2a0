package org.blindrelay.format;

import static org.blindrelay.format.FormatLevel.V0_6;
import static org.blindrelay.format.FormatLevel.V0_7;

/**
 * All that a device may write or show only from some {@link FormatLevel} on, because an earlier
 * release would refuse or misread it. Each is one line here, and one call of {@link
 * FormatLevel#require} where it is written.
 */
public enum FormatFeature {
  SEAL_WITH_OTHER_GRANTS(V0_6, "A sign-off that rests on several grants"),
  LEVEL_RECORD(V0_6, "The record that asks earlier releases to upgrade"),
  UNKNOWN_TIME(V0_6, "A change whose time is unknown"),
  CITING_BUNDLE(V0_6, "A bundle that has lost changes which an erasure lists in another"),
  DISPUTED_MIX(V0_6, "A conflict over a sentence that a hold has mixed"),
  OWN_WORDING(V0_7, "The mark from which a disputed sentence reads as one author's"),
  SURVEY_FORM(
      V0_6,
      "A form with over 128 KiB, references, conditional sections, several choices, times, or marks for carrying over, signing or issuing"),
  REVIEW_NOTE(V0_6, "A comment, or submitting or returning a report,"),
  EXPORTED_PREVIEW(FormatLevel.V0_7, "A preview in an export"),
  FINDINGS_BY_PATH(FormatLevel.V0_7, "A copy that heads each finding by its whole path"),
  CUSTOMER_COPY(V0_6, "A sign-off with a copy for the customer"),
  RETIRED_FORM(V0_6, "A form's retirement"),
  APPROVER_IN_ROSTER(V0_6, "A roster with approvers"),
  FORMER_HOSTS_WORD(V0_7, "A notice of moving that ends the former host's word"),
  ;

  final FormatLevel level;

  /** Starts the sentence of a refusal. */
  final String subject;

  FormatFeature(FormatLevel level, String subject) {
    this.level = level;
    this.subject = subject;
  }
}
