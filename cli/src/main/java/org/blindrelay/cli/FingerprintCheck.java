package org.blindrelay.cli;

import org.blindrelay.client.OrganizationView;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --fingerprint} option of the two steps that take a file from another device. */
final class FingerprintCheck {
  @Option(
      names = "--fingerprint",
      paramLabel = "TEXT",
      description = "Refuse unless the file has this fingerprint, as the other device showed it.")
  @Nullable String expected;

  /** Refuses a fingerprint other than the expected one. Without one, asks the user to compare. */
  void compare(String whose, String actual) {
    if (expected == null) {
      Output.note(whose + " fingerprint is " + actual + ". The other device must show the same.");
    } else {
      require(expected, actual);
    }
  }

  static void require(String expected, String actual) {
    if (!OrganizationView.sameFingerprint(expected, actual)) {
      throw new BlindrelayException(
          ("the file's fingerprint is " + actual + ", not " + expected)
              + ". It may have been swapped on the way; get it again. Nothing was changed.");
    }
  }
}
