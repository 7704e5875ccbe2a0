package org.blindrelay.client;

import java.util.List;

/** A space's forms. They are encrypted and synced like its documents, and never change. */
public interface Forms {
  record Version(String id, String name, String title) {}

  /** Makes a version the latest of its name. This needs the admin role. */
  void publish(Form form);

  /** Every version, each after those that its publisher had seen. */
  List<Form> list();

  /** The same by name only, which takes no room for their fields. */
  List<Version> versions();

  /** The version with this id, or the last one with this name. Throws if there is none. */
  Form get(String idOrName);
}
