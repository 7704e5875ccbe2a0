package org.blindrelay.client.issue;

import java.io.EOFException;
import java.io.IOException;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;

/** The reading of a signed file that someone else has handed over. */
public interface Verification<T> {
  T verify() throws IOException;

  /**
   * Runs one, and words its failure for the user.
   *
   * @param what the file's content, such as "report"
   * @param advice follows the problem, and starts with its own punctuation
   */
  static <T> T run(String what, String advice, Verification<T> verification) {
    try {
      return verification.verify();
    } catch (EOFException | FormatException e) {
      String problem = e instanceof EOFException ? "the file ends early" : e.getMessage();
      throw new BlindrelayException("the " + what + " does not verify: " + problem + advice, e);
    } catch (IOException e) {
      throw new BlindrelayException("could not read the " + what + ": " + e, e);
    }
  }
}
