package org.blindrelay.client;

import java.util.List;

/** A space's forms. They are encrypted and synced like its documents, and never change. */
public interface Forms {
  /** A retired one is offered for no new report. The reports that have it work as before. */
  record Version(String id, String name, String title, boolean retired) {}

  /** Makes a version the latest of its name. This needs the admin role. */
  void publish(Form form);

  /**
   * Retires the version with this id, or every version with this name. Publishing one again brings
   * it back. This needs the admin role.
   */
  void retire(String idOrName);

  /** Every version, each after those that its publisher had seen. */
  List<Form> list();

  /** The same by name only, which takes no room for their fields. */
  List<Version> versions();

  /**
   * The version with this id, or the last one with this name that is not retired. Throws if there
   * is none.
   */
  Form get(String idOrName);
}
