package org.blindrelay.client;

import java.util.List;

/** A space's forms. They are encrypted and synced like its documents, and never change. */
public interface Forms {
  /** Makes a version the latest of its name. This needs the admin role. */
  void publish(Form form);

  /** Every version, each after those that its publisher had seen. */
  List<Form> list();

  /** The version with this id, or the last one with this name. Throws if there is none. */
  Form get(String idOrName);
}
